# Filling busy ports: ask only for what will be used

2027-01-05

Status: current, but credit is now [used by coflow first](bytes-that-wait.md#where-the-mechanisms-cost-goes)

Figures are simulated, with 32 hosts, seed 1 and a round trip of 0.2 ms unless they say otherwise, as small p99 slowdown / mean CCT in ms. The workload files are those of our earlier
experiments, where the ideal model of our order gives 5.7 / 513 on `crowded` and 21 / 403 on `habits`. One run each; differences under 0.2 and 2% are noise.

## The problem

On ports that are 80 to 90% busy we lost to fair sharing: 87 / 990 and 90 / 758, and 277 / 2,285 with a round trip of 2 ms. Earlier experiments had found that about a tenth of each port went unused, mostly
because credit came back unused and still counted towards the 105%. They left two candidates: spread credit (7.4 / 836 on `crowded` with no allowance), and rates (6.8 / 619, in a fluid model, for five times the messages).

## The idea

The old sender served credit by rank and gave back what was outranked. That is the best order, and it wastes the receiver's window. We turned it round: the rank decides who may *ask*, the sender asks for no more than
it can send, and then it uses whatever comes. This is a crossbar with buffered crosspoints, in which the credit in hand is the buffer.

The first try was worse than the old code, 7.7 / 1,034, because the receiver's window of 2.5 ms was full of credit that lay at senders. With the allowance off:

| change | `crowded` | at 2 ms |
| --- | --- | --- |
| a receiver's window of 3.5 ms | 7.3 / 745 | 8.1 / 748 |
| 4 ms, and a sender that waits 1.5 ms for credit instead of 0.5 | 6.4 / 649 | 8.5 / 829 |
| **and a sender's window of 2.5 ms instead of 1.5** | **6.7 / 625** | **8.4 / 726** |
| a sender that waits 3 ms | 7.5 / 887 | 8.9 / 1,048 |
| frames of 0.25 ms; 0.125 ms | 688; 737 | 880; 940 |
| a slow start for each flow's window, against one step from a frame to all of it | 625 against 627 | 726 against 755 |
| credit used by rank for its first 1.5 ms | 643 against 649 | no gain |

We had expected smaller frames to help, since they make more tokens of the same window. They did not. Slow start was not worth its state.

**`habits` stayed at 1.4 times the ideal** through every constant that we tried. Its coflows live in the top five queues, which all asked for a whole window at once, so one busy receiver tied up a sender.
When only the top queue does that, and the others try a frame first, it went from 570 to 480, and `crowded` from 647 to 620.

## What it cost small coflows

With 4 ms of credit out, a new coflow finds more bytes in its way. On `peak` (100 hosts) p99 went from 3.14 to 3.62.

| | `peak` | `crowded` |
| --- | --- | --- |
| nothing | 3.62 / 705 | 647 |
| a window of 3 ms | 3.31 / 712 | 718 |
| smaller windows for queues 7 and below | 3.28 / 725 | 653 |
| a window that shrinks fast with the queue on the wire | 3.38 / 738 | 762 |
| **recall the credit of queues 7 and below** when a new coflow comes | 3.44 / 704 | 654 |
| the same for queues 5 and below | 3.33 / 706 | 667 |

We recall from queue 6 on. **That does not win it all back.** Once flows could start before their registration's commit, the old core gave 2.54 at 400 hosts, and this one gives 2.9.
Two fifths of all frames wait over 1 ms on the receiver's link, and that queue is the same slack that keeps the port busy.

## The design that lost

`327fc80` is spread credit on the same core: every flow's ask stands unless another coflow outranks it, credit is used by rank, and what waits for 4 ms goes back. `7e4b391` removes it.

| simulated | `crowded` | `habits` | `crowded`, 2 ms | `habits`, 2 ms | all-to-all | `peak`, 100 hosts |
| --- | --- | --- | --- | --- | --- | --- |
| standing asks | 7.2 / 777 | 33 / 527 | 8.2 / 887 | 38 / 612 | 1.085 | 2.72 / 704 |
| **commitments** | 6.4 / 621 | 27 / 487 | 8.4 / 760 | 36 / 589 | 1.011 | 2.91 / 696 |

The loser has the shorter tail on `peak`, by its smaller window, and is slower everywhere else in simulation.

Real processes agree only in part. These are emulated, on 32 links shaped to 100 Mbps, in turn (`bench run --scale 250 --links 1 --headroom 0.03`). In brackets is what the hypervisor took, in percent.

| small p99 / mean CCT | `crowded` | `habits` |
| --- | --- | --- |
| standing asks | 85 / 880 (6.8); 17.7 / 793 (3.2); 10.0 / 739 (3.3) | 55 / 810 (0.7); 55 / 816 (0); 66 / 1,092 (11) |
| **commitments** | 10.4 / 721 (3.3); 27.2 / 856 (7.3); 9.4 / 713 (0) | 52 / 837 (0.1); 51 / 863 (1.2); 57 / 873 (0.4) |
| plain TCP | 320 to 342 / 1,095 to 1,124 | 47 to 55 / 818 to 831 |

**On `habits` the loser's mean is 3 to 7% better here, and beats TCP's, where the simulator had it 8% worse.** We have not found why. Commitments stay: they are ahead on `crowded` at equal disturbance, and the two use the same cores.

Rates were not built. The fluid model's 619 and 516 are no better than what credit now gives.

## The allowance

It took a tenant's share by weight among all that had used the port in 30 s, which is a fortieth, and `crowded`'s busiest tenant honestly uses a fifth.
Mean slowdowns of the neighbour with small coflows, beside an honest tenant 1.7:

| | `crowded` p99 | `habits` p99 | `chopped` | `heavy-flood` | `greedy` p99 |
| --- | --- | --- | --- | --- | --- |
| as it was | 68.8 | 51.9 | 3.7 | 1.8 | 3.7 |
| a share of at least a quarter | 11.7 | 34.0 | 3.7 | 1.8 | 3.8 |
| and no rule against a standing backlog | 6.4 | 35.5 | 4.2 | 3.3 | 5.4 |
| a third, and a backlog must stand for 1 s | 6.2 | 45.0 | 4.4 | 1.9 | 5.4 |
| **a quarter, and 16 waiting coflows instead of a standing backlog** | **6.6** | **34.7** | **1.8** | **1.9** | **3.1** |

Time in the queue tells nothing, since on a busy port everyone has some. The number of coflows does, and it shows at the first review. The price is that an honest tenant
that fills half of the ports with small coflows slows a neighbour's from 2.2 to 3.2.

## Windows and the 105%

The limit on what senders release counts credit in flight, so a long path loses a part of its port: a flow on 30 ms takes 1.38 times its ideal time (it took 8.5).
We first dated each arrival back by the path's RTT, which gave that back. An old test then showed 108%: a first sample that was held up is no RTT, and no host can know which direction a delay is in. We took it out.
All-to-all at 5 ms went from 1.04 to 1.075 for it.

## Real agents have too little memory to spread

The simulator gives every flow 8 ms of bytes in hand. An agent has 48 MB for all its flows, and was built for a core that served one flow at a time. The first emulated run of `bench link` fell from 24 Gbps to 14 to 17,
and with 1,000 streams to 6 to 8. Siblings in round robin took each other's memory, and thousands of flows with 8 KB in hand all asked at once. On a crowded machine, one run each, in Gbps:

| | 8 streams | 1,000 | 5,000 |
| --- | --- | --- | --- |
| as it was | 10 to 13 | | |
| siblings do not displace each other, and flows with a frame in hand go first | 22.7 | 9.7 | 8.0 |
| of the others, the one that was served last goes first | 20.5 | 13.6 | 6.1 |
| **and each of their asks counts as a whole frame** | **24.0** | **24.8** | **23.9** |
| the old core, at the same time | 23.5 | 22.8 | 17.6 |
