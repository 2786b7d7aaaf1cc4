# What a slow port wastes on connections in place

2027-01-08

Status: current

Emulated figures are by `bench run --scale 250 --links 1 --headroom 0.03 --transports in-place --congestion cubic`. A cell lists every run.
Runs of 32 and 50 hosts had 32 cores and Linux 6.18. A *fold* puts part of such a workload onto 5 or 13 hosts, with a core each, on a shared machine with Linux 7.3. There one build varies by a fifth.

## The problem

In place, `habits` was slower than plain TCP, and broke `progress` (T340). The small p99 on `peak` was 18, against the streams' 7 and the simulator's 3.5.

## Where a small coflow's time goes

Temporary timers followed the last flow of each small coflow, in the first 15 s of `peak` on 50 hosts, at `5a06c6cd`. Cells are means in ms.

| coflows | slowdown | ideal | registration and start | claim | bytes | ending |
| --- | --- | --- | --- | --- | --- | --- |
| around the median | 2.3 | 24.3 | 1.8 | 6.3 | 37.8 | 8.4 |
| from p97.5 to p99.7 | 29.4 | 3.8 | 2.5 | 32.1 | 5.6 | 70.1 |
| the same, agents not pinned | 20.2 | 2.3 | 4.9 | 14.2 | 10.8 | 14.9 |

**The tail is not the order.** Its coflows have about 15 flows of a few kilobytes, and wait for claims and endings.
A flow costs about 3 KB of messages and signals at any scale. That is nothing beside its bytes at 25 Gbps, but more than they are at 100 Mbps. Links that were twice as fast left a p99 of 8.7 and 10.6.
In a fold of `habits`, 8.7% of a port's bytes were not payload or its headers: messages 4, signals 2 and ACKs 2.

## What was decided

**A small congestion window is left alone.** TCP takes a segment that its interface refuses for congestion. Without a standing grant that befalls each write, and pooled connections ended with windows of 2 to 7 segments.
Linux delays an ACK until the program reads. So whenever a reader waited for a core, its sender could not use its grants, and two ports stood idle. Packets were small, and cost more processor time, which made readers later still.

A segment that netfilter refuses is no sign of congestion. A program there cannot send a signal, so it wakes the agent. It therefore holds only connections with a window of at most 64 segments, and only while their agent runs.

| fold of `habits`, 13 hosts, in turn | mean CCT, ms | packets, thousands | loss probes |
| --- | --- | --- | --- |
| before | 1,183; 997 | 1,051; 1,000 | 4,828; 2,063 |
| with the four changes below | 1,172; 1,134 | 1,016; 1,018 | 4,126; 3,674 |
| and holding in netfilter | 878; 885; 932 | 776; 778; 802 | 375; 456; 819 |
| streams; plain TCP (a little earlier) | 933; 1,661 | 503 | 78 |

Four smaller changes go with it. The folds' noise hides their gains. These runs of the simulator had no limit on a socket's buffer.

| change | mean CCT, ms: simulated `habits`; `crowded`, 20 hosts, seed 5 | other |
| --- | --- | --- |
| none | 352; 515 | |
| a stale ask gets one frame, as a stream's does | 352; 502 | |
| a port keeps room for the standing grants that are held, and not for all that are allowed | 334; 492 | |
| both | 336; 494 | |
| and overhead beyond 2% of a port takes tokens | 345; 501 | In two folds, small coflows' endings fell from 4.8 and 4.6 ms to 3.6 and 3.5. The simulated wire has no overhead. |
| a claim's first prompt is silent, and an empty epoch gets no answer | | Not timed apart. |

## On 32 and 50 hosts

On one quiet machine with Linux 7.3, one run each, `habits` went from a mean of 1,695 ms and a stall of 1.5 s to 720 ms and 0.4 s.
At `573cb85e`, in turn with plain TCP, its mean was 0.80 to 0.85 of that. `crowded` had 0.69 to 0.71, and 0.68 to 0.73 on busy cores. None of those nine runs stalled for over 0.4 s.

**The small p99 on `peak` was 148, 14.9 and 99.6, which is worse than before.** We do not know whether these changes, the benchmark's new processes or something else caused that. The runs with short frames below had the four small changes too, and a longer tail.

**The first of those runs broke `port_capacity`,** and only the verdict was kept. As a precaution, a port again keeps room for all standing grants that are allowed. The figures above are from before that.
Both were later [traced to the agents' priority](../bugs/scheduling/a-real-time-thread-waited-for-the-monitor.md). So the precaution was dropped.

## What did not help

None of these is in the code.

| option | result |
| --- | --- |
| frames of 1 ms for large coflows, and not 2.5 | Beside a giant on 5 hosts the small median fell from 6.6 and 6.5 to 3.5. On 50 hosts it fell by 6 to 12%, but agents took a quarter more processor time, and p99 was 100, 63 and 31 against 70, 19 and 21. `habits` was worse too. |
| a receiver's window that is 3 ms shorter | That median fell to 4.8. With short frames, 2 ms less cost 20 and 51% of the simulated means. |
| signals tell the receiver how much is written | Under 2% on four simulated workloads, and nothing at full scale. |
| looking each millisecond, and not each large frame | 368; 508 in the table above. |
| prompt ACKs, by the route's `quickack` | 1,195 against 1,282 and 1,440, for a fifth more packets. |
| counting the part of a write for which the socket has no room | The simulator gives 403 ms on `habits` with a socket's buffer, and 343 with none. It needs a program on a kernel function, which this machine does not permit, so it never ran. |

## Wrong guesses

- **Five hosts hid the cause.** A window that was fixed at 100 segments gave 526 against 560 there, and 552 against 525. On 13 hosts it gave 986 against 1,282 and 1,440. Only where readers are late does the window matter.
- **The simulator seemed to show a gap of 34% between the transports.** Its senders in place did not see what waited in their sockets, as real ones do. They now see a buffer's worth.
- **Drops did not cause T340.** A queue of 1 ms dropped thousands of packets, and no stall was over 0.4 s. On too few cores, bytes lay unread in their sockets for up to 0.9 s.
