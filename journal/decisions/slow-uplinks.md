# Keeping the slice on an uplink that is slower than a port

2027-01-08

Status: current

All figures are simulated. This mends G81, and changes the paces of [Racks](racks.md).

## The problem

In `torture --scale 250`, [7 of 160 seeds with racks](../measurements/torture-before-the-release.md) broke `tenant_share`. Seven changes to windows and paces had only moved the failures between seeds.
So we printed, for each second, every uplink's queue, and what each host took its flows to be due. The claims on one uplink came to as much as four times its capacity. No pace can mend that.

| what we saw | the cause | the change |
| --- | --- | --- |
| Hosts with no bound at all. | Only leases named the uplink's capacity. An agent that restarted without a leader never learnt it. | The directory names every rack's uplink. Agents save that, and pass it on. |
| One host claimed 4.0 uplinks, for 566 flows. | Flows with a doubtful peer were not counted, and yet each got a whole share. | They share one, as on a port. A new flow has its bound at once. |
| 0.9 of an uplink was overdue, where 0.48 was due. | The far end asks for twice the advertised share, and the near end matched that from its port's budget. | Reservations across an uplink have a budget of their own. |
| Queues of 300 ms, on uplinks that idled a third of the time. | Frames and windows were in time of the port, and one pace served a slow far rack and a fast one. | Each far rack has a pace and a window, in time of its slowest uplink. |
| Once a queue stood, nearly no flow was counted. | After 3 s a queue passed for the path's length. The claims then grew, and the queue with them. | Across an uplink, a path's length is its least round trip, which is forgotten only as clocks drift. |
| A tenant got 192 bytes in a minute. | The virtual clocks of an overloaded path lag, and a newcomer's began at the present. | It begins at the first waiting flow's, as in self-clocked fair queueing. |

Overdue bytes also keep a pace of twice what is due, up to a delay of 24 ms. That had been tried before, and had failed because what was due was wrong.

## Step by step

Cells are the worst shortfall in seconds, whose limit is 1. From the second row on, runs were cut off after 100 or 110 s. The first four changes were not measured apart.

| | 2000010 | 5100029 | 5000100 | 2300016 | 2100033 |
| --- | --- | --- | --- | --- | --- |
| before | 3.0 | 7.7 | 2.2 | failed | 16.6 |
| the first four changes, and the overdue pace | 0.15 | 0.18 | 0.60 | 4.9 | 13.8 |
| flows behind a standing queue count, and windows do not grow with it | | | 0.56 | 2.1 | 3.0 |
| a window of 4 ms, not 11, and a queue is no fault | | | | 3.6 | 4.9 |
| self-clocking | | | 0.52 | 0.51 | 1.09 |
| the overdue pace holds to 24 ms, not 14, and both changes of the next table | | | 0.09 | 0.44 | 0.42 |

The fourth row looked like a step back. It had halved the queue, and so uncovered the lagging clocks.

## What failed

- **Windows that grow by what is due times the round trip:** 3.5 and 2.1 in the last two columns. We built them for a seed whose failure came only from our cutting the run off.
- **Overdue bytes that go by the recent peak of the delay:** 2.4 in both.
- **Small coflows that go by that peak** passed these seeds, and we shipped it. Behind a halved uplink it tripled their tail, since they then yield to the slice's bursts. It is gone.

In that last case paces also swing: one prompt sample can multiply a pace by six, on all hosts at once. This is `racks` on 48 hosts, seed 2, with one uplink halved and so offered 180%:

| | mean CCT, ms | small p99 |
| --- | --- | --- |
| small coflows go by the peak | 692 | 53.3 |
| they do not | 621 | 15.1 |
| that, and a sample raises a pace by at most 42% | 599 | 12.6 |
| the second row, and small coflows yield at 16 ms, not 8 | 580 | 10.5 |
| both | 580 | 10.3 |

We shipped both, with a bound of 28%, and took the bound out again: eight flows then left a tenth of their uplink idle. Over seeds 1 to 3 it had given 619 ms and 9.0.
As built, the halved uplink gives 635 and 12.4, where it once gave 720 and 20.1. Whole uplinks give 218 and 4.7, for 226 and 4.7.

## What is left

Without a leader, each host bounds its claim by its own flows alone. If those claims overfill the uplink, all hosts give up the same part, and one that is due most of the slice can fall short. Hosts of a rack would have to tell each other their counts.

A port has nine paths. In a larger cluster, far racks share them, and a prompt peer leaves a congested path's group as before.
