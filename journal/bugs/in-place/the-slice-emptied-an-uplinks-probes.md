# The slice kept an uplink's probes waiting for a minute (RT1)

2027-01-09

All figures are simulated. It was not staged on real processes.

**Found by.** A developer, in a search for a small case of U34.

**How it showed.** With no leader and a wide slice, coflows in place behind a slow declared uplink stood still for most of the outage.

**Cause.** [Probes keep to what the slice leaves of such an uplink](behind-a-long-queue.md), by a token bucket. A flow that waited for a probe was charged to it even when the slice gave it the grant.
The slice does not wait for that bucket, so its debt grew without bound, by 12 s in 10 s. Flows that the slice passed over had only probes, and got none.

**Fix.** The slice's grants may put the bucket only 300 ms into debt, and with no leader not at all.

These are the longest stalls, in seconds, by the uplink's part of a port and the slice:

| the slice's grants are charged | 0.02, 25% | 0.02, 40% | 0.05, 40% | seed 3320114 |
| --- | --- | --- | --- | --- |
| always, as before | 1.97 | 68.7 | 43.8 | 0.93 |
| never | 0.65 | 0.76 | 0.74 | **1.02** |
| with a leader | 1.76 | 12.3 | 0.73 | 0.93 |
| with a leader, while the probes have earned a turn | 0.65 | 6.0 | 0.74 | holds |
| **with a leader, up to 300 ms** | 1.10 | 1.37 | 0.73 | holds |

Never charging them is simpler, and better here. But it broke a seed that is a test, and we had no time to tell whether that was chance.

**What was left.** On the slowest of those uplinks, 2 Mbps for 80 coflows, they still stall for up to 1.4 s, or 1.8 with whole segments. With whole segments and a leader they stalled there for 1.3 s before, too (T91).

**Cost.** None was measured. With no leader, probes can take all that the slice is meant to leave.

**Later, on 2027-01-10: they are never charged.** Seed 16101047 in place broke `progress` with a leader. An absent agent's floor had filled the uplink's queue for 140 ms, which slows the probes' bucket eight times. The slice's grants then kept it in debt, and the neighbour's coflows got no probe for over a second.
With 300 coflows behind 15 Mbps, the longest stall beside a paused or a killed agent was 2.7 and 2.2 s, and fell to 0.9 and 0.8. Since the floor also keeps to half of the uplink, it is under 0.7 s in nine seeds of `TestACrowdBehindASlowUplinkMovesBesideAnAbsentAgent`. Slowing the probes at most twice did as well, but costs the slice its room. More time for a unit did not help. Seed 3320114 had broken through [another bug](the-rest-of-a-grant-voided-a-unit-probe.md).

**Tests.** `TestTheSlicesGrantsLeaveLittleDebtForAnUplinksProbes` in `gate`, and `TestCoflowsInPlaceMoveBesideAWideSliceOfASlowUplinkWithNoLeader` in `sim`.
