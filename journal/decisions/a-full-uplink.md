# An uplink that is full both ways

2027-01-10

Status: current. It changes the windows and the tolerances of [Racks](racks.md).

The workload has 18 hosts in three racks, at 5:1. Shuffles among 14 hosts offer one uplink 100% each way for 10 s. The other hosts carry a heavy tenant's long transfer, and 90 small coflows of one flow each. `fullUplink` in the simulator's tests is the same for 6 s.
Figures are simulated in place at `--scale 250`, unless they say otherwise. The p99 is the worst of 90 coflows, so it moves by a third with any change.

## The problem

Small p99 was 189 to 270, where fair sharing has 75. The heavy tenant took 13 s for what its share alone moves in 9, and the drain took 16.4 to 17.0 s.

Each direction's queue swung between 0 and 130 ms, and was empty while the other was full. Credit waited in the opposite queue, so its receiver measured a clear path and raised its pace. The credit then came all at once.
A window would bound that. But a lane's credit left the window after 20 ms, and ten receivers' windows were 30 ms of the uplink.

## The roofline

The uplink needs 11.2 s from the first arrival to the last byte. With it idle, small coflows have a p50 of 1.6 and a p99 of 2.3.
A small coflow then makes about three round trips, and one more for each 2.5 ms of its size. A queue of 2 ms each way so gives the smallest a slowdown of about 6.
The queue cannot go, since its length is how hosts tell each other their ranks. Only marks or a gate on the uplink could pass it.

## What was decided

1. **A window shrinks with its pace,** from half its size, and is divided by the coflow's width factor. A wide coflow starts on all its hosts at once, before any has a sample. The agent grants such a coflow's credit even in the top queues, since the kernel knows no paths. Coflows that are small and narrow keep their windows, and so do overdue bytes.
2. **Late credit stays in the window** while the path's round trip is over 10 ms.
3. **A queue that grows in the opposite direction counts as delay.** One that stands does not, and lengthens the window instead.
4. **The ladder is half as high.** Queues are 0.2 ms apart, and only the first three tolerate 16 ms.

## Step by step

An earlier prototype had half the window times the pace, the longer of the two directions' delays, and three tolerant queues. Cells have two seeds each. The last column is the part of an uplink that eight streams fill, for which a test asks 95%.

| | small p99 | drain, s | filled, % |
| --- | --- | --- | --- |
| before | 268; 189 | 16.4; 16.9 | 96.3 |
| the prototype | 17.3; 19.7 | 12.7; 12.7 | 93.7 |
| and windows divided by the width | 17.3; 19.7 | 12.7; 12.8 | 96.6 |
| and the agent, not the kernel, grants a wide coflow's first bytes (with small coflows' longer windows, which went again) | 15.5; 13.1 | 12.8; 12.6 | |
| and only a growing opposite queue counts | 12.5; 26.2 | 12.7; 12.8 | |
| and steps of 0.2 ms | 8.5; 9.2 | 12.9; 12.9 | |
| and a window by the width in every queue, and `paceFairness` doubled | 7.8; 9.5 | 12.1; 12.1 | 99.1 |

These took one rule out of a version near the last.

| without | result |
| --- | --- |
| any delay of the opposite direction | p99 8.0 and 9.9, but a drain of 12.5 s. With the prototype's larger windows it was 65 to 86, and 16 s. |
| the exception for a standing queue | No change here. A giant that goes against a one-way flood took 7.9 s, and not 7.7. With the prototype's windows it took 12.7 s, and 10.8 before any change. |
| rule 2 | No change here. An uplink of half the rate collapsed: p99 472, drain 30.8 s, and `progress` broke. With the rule: 29 and 25.2 s. |
| the width | p99 10.4 and 10.6, with 0.35 of the window for all |
| the lower ladder (steps of 0.3 ms) | p99 12.1 and 8.9, and a p50 of 4.7 for 4.1 |

## As built

Seeds 11 to 13 were not used to choose the rules.

| | small p99 | heavy, s | drain, s |
| --- | --- | --- | --- |
| in place, seeds 11 and 12 | 7.9; 8.1 | 3.5 | 12.1 |
| in place at 25 Gbps, seed 13 | 7.0 | 3.5 | 11.9 |
| streams, seed 11; at 25 Gbps, seed 12 | 4.7; 4.9 | 3.7 | 12.7; 11.8 |
| in place with `--dscp` | 12.0, from 25.7 | 2.8 | 11.7 |
| in place, undeclared | 72, from 474 | 4.1 | 11.9 |

`racks` on 24 hosts at 90% load has a small p99 of 6.4 in place, from 16.8, and a mean CCT of 242 ms, from 261. With uplinks of half that rate it has 12.5 and 792, from 94 and 963. By streams, that case has 7.0 and 798, from 13.2 and 734: its mean is a loss.

Emulated on real TCP, with arrivals for 20 s, on 32 cores:

| | small p50 | small p99 | heavy, s | drain, s |
| --- | --- | --- | --- | --- |
| before, two seeds | 19.1; 17.9 | 90.6; 81.0 | 12.3; 12.6 | 26.0; 25.8 |
| now | 4.2; 4.2 | 8.4; 8.9 | 8.1; 8.1 | 25.6; 25.7 |
| plain CUBIC, the first of those seeds | 76 | 356 | 22.1 | 23.8 |
| a third seed, with a fifth of the processors' time stolen: before; now | 22.1; 6.1 | 55.8; 56.2 | 12.2; 7.8 | 26.3; 26.9 |
| queues of 2 ms, with 24% and 6% stolen: before; now | 41.0; 7.2 | 236; 73.7 | 25.0; 8.0 | 26.7; 25.0 |
| queues of 2 ms, plain CUBIC, another seed | 65 | 462 | 22.0 | 24.6 |

## Leases that expired

With too few cores, leases had expired behind such an uplink, and we suspected that its queue dropped the reports. We ran the old code for 64 s with 18 hosts on three busy cores, and listed the sockets that were backing off about every 8 s.
Four hosts fell to the floor, one lease came 78 s late, and `progress` broke. No connection to a coordinator was ever among those sockets. But links to the four hosts with the most connections were, with shut windows and up to 240 kB unsent, and so were local sockets.
So those agents had stopped reading, for lack of processor, and the uplink only caused their backlog of connections. That run was not repeated on the new code.

## What failed

[This patch](a-full-uplink-trials.patch) has the first three, behind variables of the environment.

- **Frames that shrink with the pace,** down to a quarter. They took 0.4 s off the drain while windows were large. With the width's rule they gained nothing, and they cost agents four times the grants.
- **Small coflows' windows that cover the queue.** They hid two bad coflows in one seed, and then gained nothing.
- **Wide coflows that yield as a lower queue.** The median fell, but the drain took 0.4 s longer.
- **A wrong guess.** Dividing by the width first changed nothing at all, since the kernel was giving that credit.
- **The opposite direction's delay on undeclared paths:** p99 106, against 72.

## What is left

- **Undeclared uplinks** only come near fair sharing. We think that hosts whose peers are all far never see [the evidence](undeclared-racks.md#limits), and so do not yield. The queue stands at about 20 ms.
- **A tenant's young flows can overclaim the slice.** The leader counts a flow only after 500 ms, and until then each host bounds its claim by its own flows alone. On an uplink of 0.6 ports, overdue bytes took up to 90% for half a second after the heavy tenant came, and small p99 was 17 to 68.
