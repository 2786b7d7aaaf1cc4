# A minimum is missed when tenants read from a store (ZW21, open)

2027-01-10

**Found by.** A tester of everyday use.

**How it shows.** A tenant with a minimum of 80% and two connections got 41 to 54% of the port, beside one with eight.

**Cause.** Probably: an external flow is backlogged only while it waits for its next window, so it earns no share while it uses one.

**Still open;** no fix was built. That cause has not been confirmed.

**Test.** None shows it reliably. One with real agents asked for 70% of the bytes of 8 s. On calm cores the tenant got 37 to 40%, and enough in one run from a host's listed port.
On crowded cores it got enough from the store too in 2 of 21 runs, so that test was dropped.
