# Ten seeds that missed a share, a floor or progress

2027-01-10

These seeds [failed](torture-under-the-jobs-word.md) in `torture --scale 250`, and most had been matched to known issues by their settings. We dumped both gates of every host around each miss, at `58b75fd0`.
A change gives a seed another run, so a seed that passes afterwards proves little. Instead we switched each rule on just before the miss, in the old run. The three rules are patches beside their entries, and none is applied.

| seed | promise | who is wrong | cause |
| --- | --- | --- | --- |
| 3585053 | `tenant_share` | the scheduler | [New flows stopped a path's clock](../bugs/scheduling/new-flows-stopped-a-slow-paths-clock.md). A full window explains some of the rest. |
| 15850047 | `tenant_share` | the scheduler | The same clock, behind an undeclared uplink. |
| 15850002 | `tenant_share` | the audit, by the promise's words | The same clock, and an estimate that rises slowly. |
| 15850017, and 15860006 in place | `tenant_share` | the scheduler, and the promise asks the impossible | Ports' slices overfill an undeclared uplink (G83). |
| 1586005, in place | `floor` | the scheduler | [The gate and the kernel both paid a floor](../bugs/in-place/the-gate-and-the-kernel-both-paid-a-floor.md). |
| 7586016, 7586023, 15860006, in place | `progress` | the scheduler | [The rest of a grant voided a unit probe](../bugs/in-place/the-rest-of-a-grant-voided-a-unit-probe.md). It is not RT1. Only the first stall of each was traced. |
| 7586009, in place | `progress` | the scheduler | T91. A port of 2.5 Mbps has 300 coflows and no lease, and 200 probes wait. A unit was granted 775 ms after the last byte, and TCP's timer took it to 1.007 s. |
| 3320114, in place | `progress`, `tenant_share` | the scheduler | T91, and the voided unit. |

## Undeclared uplinks

The promise counts a rack's ports only if the operator has declared them. Without them it owes a flow its share of two hosts' ports, and those shares do not fit the uplink.
The simulator tells the audit of the racks all the same. So the audit owes each flow less than the promise does, but it also checks two more ports, on which one second of a share is far fewer bytes.

- **15850002** falls short only on the racks' ports. The tenant has one flow of 47,500 bytes, which is half a second of its share of either host's port. So by its words the promise holds for that tenant. We left the audit as it is.
  The flow is slow because a leader returns at 90.5 s and admits a burst, while the path's estimate is at its least, 195 KB/s. `reviewEstimates` raises that by 10% in a review, even with no delay at all, and needs 3 s to reach 2 MB/s. Doubling it until the first long delay would mend that, and was not tried.
- **15850047** is short on its sender's port, so by either reading.
- **15850017** is short on both hosts' ports too, by 2.0 s. Two receivers alone take 5.1 MB/s to be due from one sender, whose uplink has 2.5. `boundShare` gives an undeclared path no bound.
  `pace` then divides the uplink among receivers by their delays, and each divides its part by weight, beside a tenant of weight 1,000. The victim gets about three quarters of the audit's due for as long as that lasts.
- **15860006** is the same. Four receivers take 9.6 MB/s to be due from host 3, whose uplink has 3.1, and their clocks lag by over 40 s. A tenant that sends only to host 0 gets 0.6 of the audit's due.

No host can know who else uses an undeclared uplink, so no local rule mends the last two. The leader would have to learn the racks from the paths that are slow together, and deal them like declared ones. Until then the remedy is to declare them.

## Seed 3320114

It passed at `9e688bcb` because its crowd was smaller. When host 0 is cut to 2.5 Mbps, at 61 s, it had 41 coflows then and has 289 now.

At 36 s both runs have 150 to 180 coflows of one tenant there. Host 0 reboots at 37 s, and in the old run 124 of them failed. In the new run the crowd only grows, up to the tenant's limit of 256.
In the old run another 156 of the tenant's coflows were open at 60 s with no flow on host 0. They waited for two hosts that are cut off, and so kept new ones out. Such coflows now end by the job's word.
So the scheduler has not become worse. It meets a load that the old endings had kept from it.

It does not serve that load. With 225 backlogged coflows the port gives about 140 units and 60 segments in a second. That is 110 KB/s of its 312.
It keeps 95 KB/s for the floor of an absent host's connections, and each unit holds its room for three windows. So a round takes over a second. With the voided units mended, 45 coflows have still stood for over 1 s at 63 s.
From 65 s a new tenant's overdue bytes wait among the crowd's, whose clocks lag by up to 2 s, and it is short by 1.09 s. That part was not traced further.

Refusing claims does not help, since the port took the crowd while it was four times as fast. A mend has to move admitted connections to a cheaper probe, as tunnels have, or keep less room for units and for the floor. Neither is small.

## The patches in whole runs

The simulator's tests ran once with the patches for the clock and the floor, on `ceacb11c`, without `-race`. Of 102, 100 passed, the headline figures among them.

- `TestSeedsThatStillBreakAPromise` failed because 3585053 and 1586005 both pass. For 3585053 that is partly luck, since its old run is still short with the rule.
- The twin of 3320114, without the cut of host 0, broke `progress`: four coflows stood still for up to 1.05 s, at 52 s. That was not traced, and we do not know which patch moves it. So neither patch is applied.

These runs had all three patches from the start, so each is another run than the traced one.

| seed | before | after |
| --- | --- | --- |
| 15850047 | short by 1.49 s | passes, with 0.47 |
| 15850002 | short by 1.31 s | short by 1.22 |
| 7586016, in place | a stall of 1.6 s | **a stall of 2.3 s, and short by 1.22.** Not traced. |
| 7586023, in place | a stall of 1.5 s | stopped for lack of time |
