# A debt stopped all of a user's external connections (ZW1, ZK6, ZK14, ZG2, YR5)

2027-01-10

**Found by.** Three testers independently: of the outside world, of the kernel path, and of the guards between tenants.

**How it showed.** After the manual's step from `observe` to `enforce`, eight downloads under a cap got no byte for 17 to 24 s. Listing a server again did the same, and so did one connection with Multipath TCP or a translated address, or a crowd that opened under a low cap.

A tester who kept a record of the promises then showed that it loses payload too (YR5). A debt of over five minutes kept a closed upload's window shut until Linux gave the socket up. Package `clamp` has no such wait, by reading: a waiting flow gets the gate's probes, or with no agent one unit and the floor, and each resets TCP's back-off.

**Cause.** Every byte that passed was charged, also through a window that we had never lowered. The debt had no bound, no turn was dealt until it was paid, and a deep one shut the trickle too.

**Fix.**

- Only what our programs add to a window is charged. A window that nobody held is billed, and is no debt.
- That leaves first windows and trickles. The agent forgives what a whole period of 100 ms has not paid, beyond 32 KB.
- The trickle no longer looks at the debt.

Forgiving could have opened a way round a cap. On a port of 25 Gbps, new connections could run up 1.3 MB before their first windows shrank, and would have had that again in each period. So an owner that may have a cap gets only 16 segments, which is less than the debt that lasts.

A host that only observes still charges what passes, since its gate learns of those bytes in no other way, and grants them at once.

**Cost.** Each waiting connection keeps about 40 kbps, so 100 of them exceed a cap of 2 Mbps, where they used to stop. Old windows pass on top of a cap, once. Connections that cannot be held no longer take from their tenant's share, nor count at the gate. A capped owner's new connection begins with 4 segments unless it has credit.

**Test.** `TestBytesThatNobodyHeldAreNoDebt` and `TestACrowdsFirstWindowsAreSoonForgiven` in `internal/agent/inplace/external`. `TestTheAccountsOfTheLastReleaseAreTakenOver` covers the maps' new layout.
