# Three queues in the switches

2027-01-08

Status: current

Cells are **mean CCT in ms; small p99 slowdown**. The workload is `racks` on 48 hosts, at 4:1 and 90% load, with `--scale 250`. Figures are simulated unless they say otherwise.
They are older than [a mend of the simulated switch](../bugs/in-place/behind-a-long-queue.md), which then gave the marked queues less than their part.

## The problem

[Yielding](racks.md) ranks large coflows by a queue of up to 3.4 ms, and small ones wait in that queue too. A switch can let them pass, if their packets can be told apart.

## What was decided

**Only large coflows are marked:** one code point for scores over 320 MB, and one for those over 5 GB. Small coflows, the slice, probes, credit, TCP's ACKs and the coordinators all stay in the default queue, so nothing else needs a mark.

**In place,** the kernel's program rewrites the code point of each segment with payload. **A link between agents** carries all streams to one peer in order, so the whole connection takes the best class that it has carried in the last 5 ms.
A connection for each class would spare a small coflow the wait behind its own link's large frame. But a flow would change connections as it falls, and every host would have three times the sockets. We did not build that.

**Yielding stays on, with a pace for each class.** It orders coflows within a class, and keeps the low queues short.

## Options, on seed 1

| | streams | in place |
| --- | --- | --- |
| neither marks nor yielding, undeclared | 299; 11.5 | |
| yielding alone | 227; 5.1 | 231; 13.6 |
| marks alone; each queue is sure of 5% | 224; 15.8 | |
| both, with one pace | 218; 15.6 | 227; 43.7 |
| the same, and the last class begins at 1.3 GB | 220; 7.9 | |
| one pace, and each queue is sure of 15% | 214; 5.2 | 221; 28.2 |
| the same, with twice the tolerated delay | 210; 15.6 | |
| a pace for each class, 5% | 217; 3.4 | |
| a pace for each class, 15% | 216; 3.1 | 212; 15.0 |

The fluid model had promised a p99 of 1.7 for marks alone. Here they tripled the tail. We put that down to frames that stand in a starved queue: they hold up their link, and their credit fills the receiver's window.
One pace did not help, since prompt samples from the first queue kept raising it. So switches must not serve the queues in strict priority, and the manual asks for 10% each.

## As built

Means of seeds 1 to 3:

| | yielding | with marks |
| --- | --- | --- |
| streams | 218; 4.7 | 207; 3.3 |
| in place | 220; 12.9 | 199; 5.0 |
| streams, one uplink halved | 635; 12.4 | 509; 8.4 |

A [bound on how fast a pace rises](slow-uplinks.md) cost the whole gain in the mean: 219; 3.3.

Emulated on real TCP, with HTB as the switch, ten hosts on three cores, one run each. Four large flows fill an uplink, and 10 MB crosses it every 50 ms. This shows that the marks work, and is no benchmark.

| 10 MB: mean; p99, ms | plain CUBIC | yielding | with marks |
| --- | --- | --- | --- |
| streams | 36; 100 | 19; 32 | 9; 19 |
| in place | | 23; 38 | 12; 24 |

## Not known

No physical switch was tried, and no overlay, which must copy the mark to its outer header. A connection's packets can overtake each other when its class rises. The simulator keeps them in order instead.
