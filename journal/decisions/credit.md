# Matching senders to receivers without a matchmaker

2027-01-04

Status: current

A byte needs two ports, and each port has its own gate. The ideal model matches them centrally and for nothing. We have
only messages, a round trip of 0.2 ms, and a promise that no gate grants more than 105% in any 100 ms. This entry is about
how much of the ideal that leaves.

Figures are simulated, on `peak` with 100 hosts and seed 1 unless they say otherwise, as small p99 slowdown / mean CCT in ms.
An ideal fluid model of the same policy gives 1.88 / 657 (an earlier experiment). It has no registration or completion,
which cost a 10 MB shuffle 4.7 ms here, or 1.45 of slowdown. Differences under 0.1 and 1% are noise.

## The protocol

A sender asks for credit only for flows that it would serve. A receiver funds the best flow that asks. Credit that the sender
has no room for goes back, and that flow is parked until it is the best again. Both ends rank by one comparator, which uses only
what both know, so this settles as a stable matching does. The first version gave **3.49 / 757**, and 15% of all credit came back.

## Does credit that came back count as granted?

If it does not, the gate refunds it and loses nothing. The promise says "no exception", and we did not want to argue about it.
So the ingress gate has two accounts. The bucket takes refunds, which keeps the port busy. A ledger of the last 100 ms takes
none, and stops large coflows at 104% and small ones at 104.9%. Without the ledger the run gave 3.49 / 721, and the audit found a
window of 154%. The strict reading therefore cost 5% of mean CCT, and the way to win it back was to waste less credit.

## Wasting less

| change | result | credit returned |
| --- | --- | --- |
| ask at 2 times the port's rate instead of 4, with a shallower bucket (the base for the rows below) | 3.38 / 745 | 17% |
| withdraw all worse asks when a flow starts to stream | 3.32 / 724, with 3.4 times the asks | 13% |
| send with stale credit rather than return it | 3.47 / 730 | 2% |
| probe with a quarter of a frame | 3.35 / 759 | 19% |
| hold credit for 4 ms instead of 2 | 3.53 / 717 | 9% |
| **remember the lead** | **3.33 / 715** | 9% |

We had expected small probes to be the answer. They were worse, because the waste was not in the first credit. A flow that streams
is without credit for an instant between two frames. In that instant the sender served a worse flow, took it for the best, and
asked a whole window for it. The mend is to remember the last flow that streamed, and to assume for a moment that its next credit
is on the way. With that and asks that go out one at a time, 4 to 5% comes back, and the run gave 3.32 / 692.

## The queue on the wire

The simulator gives each link a FIFO, as a switch would. At first we thought of bucket depth and credit only as risks to the 105%.
They are also a queue in front of every small shuffle: behind the `mesh` giant the median slowdown was 3.06, and behind the `hol`
giant, which has two flows a port, 2.57.

We ran 360 random settings of 14 constants on two `peak` and three `mesh` workloads, and read the averages rather than the winner.

| constant | `mesh` small p99 | the giant's slowdown | `peak` mean CCT |
| --- | --- | --- | --- |
| large coflows' credit: 1.75, 2, 2.5 ms | 3.79, 3.89, 4.36 | 1.100, 1.082, 1.073 | 717, 704, 696 |
| a flow's window: 1, 1.5, 2 ms | 4.23, 3.98, 3.89 | 1.084, 1.084, 1.086 | 703, 706, 706 |
| first threshold: 2.5, 10, 20 MB | 4.17, 4.02, 3.88 | no effect | no effect |
| a coflow's flows in order of ID, or scattered | 4.05, 3.99 | 1.098, 1.072 | no effect |
| keeping large coflows off a port for 0, 0.3, 0.6 ms after a small one's frame | 4.06, 4.01, 3.98 | no effect | 704, 705, 708 |

The last was not worth its code. The window we later split: 2 ms for small coflows and 1.5 ms for large ones took `mesh` from 4.09,
4.12 and 3.83 to 3.77, 3.73 and 3.66 on three seeds, and left the giant alone. The bucket is 0.15 ms deep, and deepens by itself
to as much as 1 ms when its timer is seen to be late.

Frames of 0.25 ms gave 3.10 / 691 against 3.29 / 690, for twice the messages. Frames of 1 ms cost 4% of mean CCT,
and are used only on slow ports, where [waking up](wake-ups.md) is the greater cost.

## What it still costs

Mean CCT is 8 to 9% above the ideal model's at 400 and 2,000 hosts. A lone all-to-all shuffle leaves 4% of its ports idle at 25 Gbps
and about a tenth on slow ports. With a round trip of 1 ms, `peak` on 400 hosts gave 4.04 / 690 against 3.13 / 650; stretching the
constants to suit it made things worse (4.10 / 702). Beyond about 2 ms, the cap on credit is what limits a port, except for the slice.
