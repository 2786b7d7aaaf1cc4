# The books forgot grants that the kernel kept (V3, U30, U31)

2027-01-09

**Found by.** An independent tester (V3), and a review of the design.

**How it showed.** On crowded cores the record had senders release 105.4 and 105.9% of a port. In one case 151,552 bytes were said to leave at one instant, and arrived up to 0.8 s later.

**Causes.** A receiver forgot a lane's credit after a second. A sender's kernel kept all grants when its agent stood still, and the floor added standing ones of 200 ms.
By reading, the trace dated bytes that left after a long pause at that pause's first 100 ms, and took the floor's bytes for those of grants that had gone back.

**Fix.** [A grant counts until it is used or has expired](../../decisions/grants-count-until-they-expire.md). The trace drops grants that are taken back, and believes the kernel's time of any granted byte.

**Still open (U30).** TCP's repeats need no grant. After a cut, 400 connections brought 458 KB in 0.3 s to a port of 1 Mbps. No fix was built.
Pacing them at each sender would not bound a receiver, and would break the promise to resume within a second.

**V3 and U31 are still open too:** both [showed again](../../measurements/rates-in-place-with-expiring-grants.md) after the fix.
The simulator shows an excess like U31's when links break with no leader, on ports of 10 Mbps: 3 of 24 seeds passed the floor by 2.5 to 4.7%. `TestASlowPortInPlaceKeepsToTheFloorWhenItsLinksBreak` is expected to fail.
V3 has no test. We simulated `peak` on 16 hosts with 200 pauses of agents, of 5 to 65 ms, and three seeds kept to 104.6%. The simulated kernels are never late.

**Tests.** `TestCreditCountsForAsLongAsItCanBeUsed` in `host`, and `TestGrantsExpireWhenTheirAgentDies` in `inplace`. `TestRepeatsKeepToThePort` is expected to fail.
