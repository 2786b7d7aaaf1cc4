# Longer turns, and fewer signals

2027-01-10

Status: current. **A long flow on a fast port that is not full keeps a frame in hand, and a large coflow asks for no scraps. Longer turns are not in the code: they saved signals, but no processor time that we could measure, and they cost small shuffles.**

## The problem

In place, there are about as many signals as packets of data, and an injected window for each second one. A credit covers 3.6 segments at 25 Mbps, and 110 to 160 KB on fast ports. `port_capacity` would allow turns of 7 ms.
The roofline is one ask for a flow, and one credit for a turn. We expected processor time to follow the signals.

## What a signal costs

Little. On 40 hosts of 25 Mbps, making and hearing them is under a tenth of an agent, and the rest of its time is spread over its steps. Simulated, only three steps in ten there are for a frame. The others are for flows, messages and reviews.

| `flows`, 40 hosts on six cores | signals, thousands | window updates | steps | agents' core-seconds | mean CCT, ms |
| --- | --- | --- | --- | --- | --- |
| frames of 1 and 2.5 ms | 236 | 121 | 275 | 63 | 1,351 |
| of 2 and 5.5 ms | 168 | 85 | 235 | 66 | 1,683 |

Equal runs there differ by a tenth in processor time, and by more in the mean.

## Longer turns, simulated

[The switches](longer-turns-switches.patch) apply to `9099ad6d`. `crowded` has 16 hosts and `peak` 24, all of 1 Gbps. Signals and steps are in thousands.

| turn of a large coflow | `crowded`: small p99 | mean CCT, ms | signals | `peak`: small p95; p99 | signals | steps |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5 ms, as it is | 4.9 | 311 | 556 | 2.50; 3.19 | 990 | 1,100 |
| 1 ms, with windows to match | 5.1 | 331 | 456 | 2.68; 3.67 | 606 | 764 |
| 2 ms, likewise | 5.7 | 359 | 427 | 3.01; 4.03 | 590 | 619 |
| asks and credit of 2 ms, sent in frames of 0.5 | 5.1 | 374 | 441 | 2.59; 3.53 | 589 | 954 |
| that for small coflows too | 5.2 | 399 | 323 | 2.69; 3.39 | 550 | 935 |
| asks and credit of a hundredth of what the coflow has moved, up to 2 ms | 5.2 | 315 | 484 | 2.68; 3.45 | 498 | 1,015 |
| that, sent at once | 5.4 | 316 | 482 | 2.88; 3.42 | 501 | 722 |
| asks for a whole window, once half of it is free | 4.8 | 314 | 547 | 2.50; 3.02 | 993 | 1,147 |

- **A long turn matches worse.** Its credit often finds the sender busy, and three such lanes fill the receiver's window. That is a fifth of the mean on `crowded`. Earned turns avoid that, since its coflows are too small to earn one.
- **A long turn stands in front of small shuffles,** in the receiver's queue even if it is sent in frames. Their p95 rose in every such row.
- **Nor can a port have long turns between small shuffles.** With frames of 2 ms that end when a small coflow's flow opens, and return 20 ms after its last grant, the small p99 of another file of `peak` rose from 2.97 to 3.99. The credit that is out by then cannot be recalled.
- **Asks do not slide as much as we thought.** A coflow's lanes take turns, so each gets one frame whatever it may ask for.

## A small shuffle's credit at once

An urgent flow may run 0.4 ms ahead of its port. With 1.9 ms, 200 shuffles of under 5 ms on five real hosts moved their bytes in a median of 2.5 ms and not 3.1, and were complete after 8.6 and not 8.8. The signals stayed as they were.
Simulated links, which have no burst, gained nothing. So that gain is the emulated link's bucket, and a real switch would get the burst. We left it.

## A frame in hand

Where cores are short, a fast port's lanes wait for their programs, and each write of about 100 KB costs an ask, a credit and a window. A long flow now has a standing grant of up to 0.5 ms, out of the room that its port leaves unused. A full port has none to give, and needs none, so this is no mode.
It finishes [an earlier patch](a-host-that-cannot-fill-its-port-standing.patch): the grant grows with the flow, is renewed by halves, and goes back when the lane rests or ends.

| `crowded`; cores | signals, thousands | all packets | the machine's core-seconds | mean CCT, ms | small p99 |
| --- | --- | --- | --- | --- | --- |
| 6 hosts of 12.5 Gbps; 6: without | 408; 401 | 1,296; 1,289 | 42; 44 | 3,944; 4,110 | 1,090; 950 |
| with | 268; 246 | 1,112; 1,011 | 48; 41 | 4,470; 3,880 | 850; 1,000 |
| 8 hosts of 25 Gbps; 32: without | 543 | 3,362 | 103 | 501 | 73 |
| with its prototype | 351 | 3,105 | 103 | 509 | 100 |
| the same for seed 9102, with [few lanes at once](parked-lanes.md): without | 460 | 3,438; 3,207; 3,321 | | 1,062; 679; 820 | 93; 54; 92 |
| **with** | **281** | **2,954; 2,876; 2,905** | 100 | **602; 497; 492** | **77; 41; 74** |
| neither | | 4,289; 3,690; 3,486 | | 874; 581; 433 | 141; 181; 127 |
| CUBIC | | 2,852 | 82 | 372 | 104 |

The last four rows ran in turn. The first run of the first two lost 16 and 7 core-seconds to the hypervisor.
**By itself it takes off a third of the signals, and no time.** We had written it off. But a lane that has one of few places leaves that idle for each round trip, so there it takes a third off the mean. Together they send as many packets as CUBIC.

**What it costs.** Large coflows can send up to a frame each out of turn, on a port that has lately been under 80% full. If such a port fills at once, up to a fifth of its next 100 ms may be kept for lanes that rest.
No signal names the bytes that such a grant takes, until its next ask or return. So if a client's host crashes, the count of its upload may lack up to a frame more for each flow, and says that it is a lower bound.
The tests are in `host/standinggrant_test.go`.

## No scraps

On a slow port a large coflow's window is 3.5 ms, and its frame 2.5. Whenever a frame's credit came, the kernel asked for the other millisecond, and for the rest of the next frame once that had room. It now waits until three quarters of a frame fit, unless the lane would stand still or the ask covers all its bytes.

| asks, thousands | before | after |
| --- | --- | --- |
| `flows`, real | 98.5 | 86.3 |
| simulated: `flows`; `peak` and `crowded` at 100 Mbps | 104; 202; 131 | 91; 166; 126 |
| simulated at 1 Gbps | 462; 245 | 460; 245 |
| one flow of 10 MB at 80 Mbps, real, in single asks | 505 to 595 | 400 to 412 |

No simulated mean moved by over 1%. `TestALargeCoflowAsksForWholeFrames` fails without it.
The first version did this on congested paths too. Their windows are shorter than a frame, so their lanes waited for the agent, and tenants missed their weights on an uplink by six points. The simulator's tests caught that.

## Not built

| | why not |
| --- | --- |
| Credit in an ACK that leaves anyway | Most credit is given when the port opens, and no ACK leaves then. An ask cannot ride on data, since the card would copy it into every segment. |
| No shut window after a held segment, where the new one is wider | It would save a sixth of the injected packets, at about 3 µs each. A wrong guess at TCP's window costs another held segment, and that can halve the congestion window. |

## Wrong guesses

- **We took contamination for a gain.** The first pair of runs had a mean of 4,700 ms without a frame in hand, and 1,659 with it. Dozens of agents of another bed had been running during the first, and each runs a program at every read on the machine.
- **We took the count of signals for their cost.** Halving them was the easy part.
