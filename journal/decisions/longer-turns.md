# Longer turns, and fewer signals

2027-01-10

Status: current. **A large coflow no longer asks for scraps, which saves an eighth of the asks on slow ports. Longer turns are not in the code: each kind saved signals, none saved measurable processor time, and most cost small shuffles.**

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

Where cores are short, a fast port's lanes wait for their programs, and each write of about 100 KB costs an ask, a credit and a window. [This patch](longer-turns-a-frame-in-hand.patch) gives a long flow a standing grant of up to 0.5 ms, out of the room that its port leaves unused.
It finishes [an earlier one](a-host-that-cannot-fill-its-port-standing.patch): the grant grows with the flow, is renewed by halves, and goes back when the lane rests or ends.

| `crowded`; cores | signals, thousands | all packets | the machine's core-seconds | mean CCT, ms | small p99 |
| --- | --- | --- | --- | --- | --- |
| 6 hosts of 12.5 Gbps; 6: without | 408; 401 | 1,296; 1,289 | 42; 44 | 3,944; 4,110 | 1,090; 950 |
| with | 268; 246 | 1,112; 1,011 | 48; 41 | 4,470; 3,880 | 850; 1,000 |
| 8 hosts of 25 Gbps; 32: without | 543 | 3,362 | 103 | 501 | 73 |
| with its prototype | 351 | 3,105 | 103 | 509 | 100 |
@@FRAME
It takes off a third of the signals, and no time. It also lets large coflows pass the gate, and leaves a crashed sender's last bytes unnamed for longer. So it is not in the code.

## What was decided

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
