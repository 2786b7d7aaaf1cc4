# Handshakes exceed a tenant's share (T342)

2027-01-09

**Found by.** [A test on crowded cores](../../measurements/two-tests-that-pass-only-when-crowded.md#the-evader).

**How it shows.** On 1 Mbps, 200 unclaimed connections open in 0.5 s. Their tenant's share for that allows four a second.

**Cause.** A new connection waits for at most 0.5 s, and its handshake not at all.

**Still open;** no further fix was built. A longer wait would not stop a program that resets its connections unused. Dropping SYNs would, but the kernel does not know their tenants.

**Test.** `TestATenantsHandshakesKeepToTheirShare` is expected to fail.
