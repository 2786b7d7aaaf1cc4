# New flows stopped a slow path's clock (RY2)

2027-01-10

Status: the clock is fixed, and RY2 stays open for what is left. All figures are simulated, and it was not staged on real processes.

**Found by.** `torture --scale 250 --seed 3585053`. A tenant of weight 7 was short by 2.8 s of its share of a declared uplink, beside one of weight 1,000.

**How it showed.** Flows to a frozen agent time out at 121 s, and about 75 coflows come to host 2 within 2 s. The light tenant's flow had its bytes reserved and overdue on both ports, and got one frame in 2.4 s.

**Cause.** The scheduler was wrong, and the audit right. Overdue bytes go in the order of their virtual clocks, and on a path that cannot keep up a new flow's clock [starts at the first waiting flow's](../../decisions/slow-uplinks.md) (`Gate.match`).
But a flow becomes overdue only at the next review (`listBacklog`). By then the others' clocks have moved on, so it is the first. The same review matches more flows, which take its old clock.
So one new flow in each review was enough to stop the path's time: the first clock on host 2 was the same at 122.0 and 122.5 s, and moved by 0.4 s in the next 2.5 s.

Once that clock is a second late, `rewindClock` pulls every flow back to one frame behind it, in each review. A frame was 62 ms of a heavy flow's share, and 315 ms of the light flow's. So the heavy flows were forgiven all that they had had, and the light flow's turn did not come.

The first guess was that retries are served late. The attempt plays no part.

**The fix** waited at first, because [a pinned seed failed](../../measurements/ten-seeds-traced.md#the-patches-in-whole-runs) with it and another patch together. It went in after [the windows on a full uplink](../../decisions/a-full-uplink.md).
A flow that becomes overdue takes the clock of the first overdue flow, if that is later than its own. Only flows on congested paths are affected.

Any change gives a seed another run. So these figures are from the old run, with the rule switched on just before the miss:

| seed | from, s | share short before, s | after |
| --- | --- | --- | --- |
| 3585053 | 121 | 2.81 | **1.19** |
| 15850002 | 90 | 1.31 | **1.05** |
| 15850047 | 59 | 1.49 | 0.80 |

**What is left.** In that run of 3585053 the flow is still short by 1.19 s. It is overdue only 0.4 s after it begins, and a frame is another 0.4 s of its due.
Then the path carries 1.8 to 2.3 MB/s for about 3 s, while its flows are due up to 2.6. The uplink queues for 13 to 39 ms, and the path's window in `windowLacks` has no room for another frame in most samples.
So overdue bytes need a window that follows what is due, and not only the uplink's rate. That was not built, and whose bytes fill the queue was not traced.

**Test.** `TestNewFlowsDoNotStopTheClockOfASlowPath` in `gate` fails without the rule. The seed is no test of it: any change to a core draws another run, and it passed before the rule went in.

A second reader found that the seed breaks `tenant_share` again after later changes: 1.27 s short, on the same uplink at 123 s. That run was not traced. So the seed has its mark back, in `TestTheShareOfALightTenantOnASlowPathThatFills`.

## The seed passes again, by luck

2027-01-10. After changes to endings and reports, none of which touches shares, seed 3585053 holds. A mark on a passing test fails CI, so it has none, and the row has a †. The bug is open, and needs a scenario that depends on no seed.
