# Probes by coflow, and the bound that whole segments set

2027-01-08

Status: current

All figures are simulated, by `shufflefair torture --transports in-place --scale 250`, unless they say otherwise. Any change gives a seed another run.

## The problem

[Only 33 of 40 fresh seeds passed](../measurements/torture-before-the-release.md). Most failures were of `progress`, and had been put down to ports that are too slow for whole segments (T91).
A trace of each port, four times a second, showed that this was mostly wrong. In 940037 a segment a second for each coflow needed 10% of the port, in 910039 37%, and in 940028 46%.

## The bound

TCP sends a part of a segment only at the end of its data, or by its persist timer. Take a port of capacity C, and N coflows that are backlogged only through it, each with at least a segment of S bytes.
Over T seconds, `progress` needs N·S·⌊T⌋ bytes of that port. `port_capacity` allows 1.05·C·T, and `floor` 0.52·C·T. So **no scheduler that moves whole segments keeps both promises for long if N·S exceeds 1.05·C, or 0.52·C without a lease.**
With 1,448 bytes that is 90 and 45 coflows for each Mbps, or 2.3 and 1.1 million at 25 Gbps. `--scale` shrinks the ports and not the segments, so scale 250 draws such ports, down to 2.5 Mbps.

If the crowd lasts, each tenant also needs its share. Then the sum over the tenants of max(N·S, share) must fit. Without a lease, a slice of 40% that goes to others leaves a crowd 12% of the port.

Real sockets reach about half of the bound, since a window counts in units of 1 KB, which makes a grant 2,048 bytes, and messages take up to 8% of the port. On an emulated port of 4 Mbps, 200 coflows now stand still for up to 1.00 to 1.05 s, and passed one run of six.

Beyond the bound a crowd takes turns, and harms nobody else. `TestACrowdThatNoOrderCanServeTakesTurnsAndHarmsNobodyElse` checks that, and `torture` still fails such a seed.

Two ways around it were weighed. The first [was built later](unit-probes.md).

| | against |
| --- | --- |
| a window of one unit, which the persist timer uses | The unit is 1 KB on recent kernels, and the port must keep room for each for 200 ms. |
| BPF sends a copy of a held segment's first bytes | The peer then acknowledges bytes that TCP has not sent. Every ACK and reset would need rewriting, and a connection would hang if the programs were detached. |

## Progress within the bound

| cause | rule now |
| --- | --- |
| A coflow had a probe for each flow, in order of arrival. | A coflow has one place, by how long it has stood still. |
| The overdue slice took 75% of a port whose slice was 25%, and left the probes 17%. | While probes are running out of time, they borrow up to 300 ms of each flow's share, from tenants that are under 0.8 s behind. |
| A lane had a probe and then a turn of the slice too. A reservation of 1,536 bytes took two segments of 1,448. | A lane keeps up to a segment of surplus, and reservations are not rounded up. |
| Each receiver probed all its coflows, though most moved towards other hosts. The slow sender could choose only among that credit. | The sender asks for the probe of a coflow that stands still. Half of the room for late credit is kept for such probes. |
| A probe that queued at its sender got a second segment. A silent sender got probes until they held 30% of the port. | Neither does. |
| Without a lease, messages and unused credit came off the half of the port, which then carried 41 to 46%. | That half bounds only grants, as the promise does. The port carries 49 to 51%. |

These are the longest stalls in seconds, one run each, with one rule taken out at a time. The first three columns are `TestEachCoflowOfACrowdMovesBesideASlice`, and the fourth is the crowd beyond the bound.
They were taken before the limit of 0.8 s, which the last row has.

| | widest slice | no lease | four flows each | beyond the bound | 960025 | 940037 |
| --- | --- | --- | --- | --- | --- | --- |
| `974da5bf` | 1.40 | 1.12 | 1.33 | 2.64 | | 3.05 |
| all rules | 0.66 | 0.66 | 0.64 | 1.81 | 0.90 | 1.14 |
| no loan | 0.66 | 0.64 | 0.70 | 1.82 | 2.26 | 1.79 |
| a loan of 150 ms | | | | | 1.21 | 1.28 |
| no surplus | 0.66 | 0.66 | 0.69 | 1.81 | 0.89 | 1.14 |
| the sender does not ask | 0.63 | 0.72 | 1.28 | 1.93 | | |
| a quarter of the room for that | 0.62 | 0.66 | 0.72 | 1.98 | | |
| second segments as before | 0.65 | 0.66 | 0.70 | 1.83 | | |
| `78170603` | under 0.8 | under 0.8 | under 0.8 | 1.99 | | |

The surplus shows no gain by itself. The order by coflow, the silent sender and the half of the port were not measured by themselves.
The limit of 0.8 s costs the last two seeds: 1.08 and 1.82. Each has no lease and a slice of 40%, and needs about 50% of a port of 25 Mbps, of the 52% allowed.
It was kept, since without it a heavy tenant beside an emulated crowd stayed 0.65 s short for good, and not 0.09.

## The limits (G82)

| promise | seed | cause | rule now |
| --- | --- | --- | --- |
| `floor` | 940034 | The kernel paid its floor for up to 100 ms after the gate had taken the connection back. | While there is room for the kernel's floor, that comes off a lane's rate. |
| `floor` | 910062 | A segment was more than a flow may have in a window. | A lane's rate allows for what a segment has beyond a frame. Where need be, the gate and the kernel grant it in parts. |
| `port_capacity` | 940011 | Crowded connections draw lots for whole segments, and the gate kept room only for their average, which was less than one. | Lots come from a token bucket, and the gate keeps room for two segments more. |
| `port_capacity` | a new test | The floor gave each connection a segment of credit, over a minute. The sender's new agent used them all at once: 110%. | It returns that credit. |

A lone connection's floor can still pay 200 ms at once just before a gate without a lease takes over. By arithmetic that can exceed the limit for one flow. No run has shown it.

**840011, with streams, was the product's fault and not the audit's.** A host that had missed a cut of the slice to 1% tolerated 0.3 s of the old share, which was 3 s of the new.
Without a lease, a port now goes by what the flows' other ports advertise, if that is less. The shortfall fell from 1.52 s to 0.35.

## What failed

- **A second account of each tenant's arrears,** and one token bucket for the whole slice, left 940037 at 1.34 to 1.64 s. Each flow's virtual clock did better, with no new state.
- **The sender returned the probes of coflows that had moved.** Four flows each then stalled for 1.3 to 1.9 s, against 1.1 to 1.3, and receivers spent up to 85% of their ports on credit that came back.
- **Asking after 300 ms and not 450** made more coflows ask than the port could serve: 1.24 s against 0.97.
- **Counting only moves whose reader was known to read** let each new coflow go twice. The emulated crowd of 160 stalled for 1.26 to 1.36 s in four runs of four. A move now counts once its reader has answered: 0.81 to 0.93 s, against 0.90 to 0.97 before all this.
- **Keeping half of the room** at first withheld the slice as well, from another tenant at the same sender, which fell 1.68 s short. No seed showed that. A test that was written for another suspicion did.
- **Wrong guesses.** 940034 was first put down to grants that are larger than a frame. And runs that never seem to end, such as 960024 and 970015, have no livelock. An agent is frozen for good, and hundreds of megabytes take hours at its kernel's floor.
- Seven emulated clusters at once on two cores failed three timed tests. Run apart, those passed, with the same figures as on the commit before.

## Fresh seeds

These ran on `78170603`, and no rule was tuned to them. A run was stopped after 60 s, and then has no verdict.

| seeds | transports | scale | passed | the others |
| --- | --- | --- | --- | --- |
| 981000 on | in place | 1 | 20 of 20 | 981007 was stopped too, and passed when it was given 154 s |
| 980000 on | in place | 250 | 37 of 40 | 980008 was stopped, at a kernel's floor. 980005 and 980035 broke `progress` |
| 850000 on | streams | 250 | 10 of 10 | |

Both failures were on a port of 10 Mbps without a lease, which may grant 52%. **980005 is beyond the bound:** its 488 coflows need 56%, and stalled for 1.18 s.
**980035 is just within it:** its 370 coflows and the slice need 46%, and stalled for 1.05 s. So the scheduler does not reach the last tenth of the bound.

Of the earlier seeds, 940010 and 970022 are beyond the bound, at up to 137% and 113% of a port. 940037 and 960025 are in its last tenth, and so is 940028, just after a restart.
The 1,500 senders with expired credit are `TestManySendersInPlaceWhoseCreditHasExpired`, which passes.
