# What the coordinator decides, and what it leaves to hosts

2027-01-04

Status: current

We built both sides of three trade-offs. The losers are small, and stay behind `sim --variant`. Figures are simulated, on `peak` with 400
hosts at f854f3c, as small p99 slowdown / mean CCT in ms.

| | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| **as shipped** | 3.11 / 655 | 3.16 / 674 | 3.20 / 674 |
| the same, with leases 100 ms late | 3.38 / 674 | 3.38 / 692 | 3.42 / 692 |
| `central-only` | 11.4 / 1,312 | 11.3 / 1,349 | 12.2 / 1,309 |
| the same, with leases 100 ms late | 72.2 / 1,937 | 70.9 / 1,975 | 71.3 / 1,918 |
| `order-alone` | 3.15 / 653 | 3.13 / 673 | 3.15 / 675 |
| `rates-for-all` | 3.15 / 666 | 3.19 / 690 | 3.26 / 685 |
| `hard-width` | 4.85 / 857 | 4.16 / 900 | 4.42 / 869 |

## Central rates only, against local start and lending

Under `central-only` a gate serves planned rates and the slice, and nothing else. Rates are planned every 10 ms. A small shuffle waits for
a report and a plan, which take longer than it does. Mean CCT doubles too, for a reason that the ideal model hides: agents report by
coflow and port, not by flow, so the planner cannot know which sender has bytes for which receiver, and plans rates that cannot be used.
Reports by flow would narrow that gap, at many times the leader's load. Lending closes it for free.

## Planned rates, against an order alone

The planner gives each coflow in turn the highest rate that all of its flows can have alike. We had expected that to win back some of what
distributed matching loses. It does not. A flow's size is unknown, so equal rates end nothing together, and a gate that changes its
order whenever a rate is used up returns more credit. For every queue below the top ones, rates cost 1.5 to 2.5%. Serving only the lowest queue's
rates ahead of the other queues was a disaster (1,648 against 720 on 100 hosts).

We ship rates for coflows with a score over 10 GB, served after the queues above them. Against an order alone that is a tie, here and on the
first 130 coflows of the Facebook trace (2,353 against 2,350 ms). Honestly put, the order does the work. We keep the rates because they cost
nothing there, keep a giant's ports in step by a decision that an operator can read in a lease, and are the mechanism that `ncdrf` needs anyway.

## A hard width flag, against the score

Under `hard-width`, 64 ports or more send a coflow to the lowest queue, and width is no part of the score. Wide, tiny shuffles become its
victims, and below 64 ports width is ignored. With the score, a 1,500-port giant that states its hosts is out of the top queue with its first
frame, under 1 MB a port. One that does not is out after 8 ms (`TestAWideGiantLeavesTheTopQueueEarly`).

We also tried exponents of 0.4 to 0.7 on width and on the unfinished fraction, and 13 to 18 queues. Nothing beat the square roots by more than
2%, and a higher exponent on the fraction took one seed's p99 to 3.52. Thirteen queues cost 4%. We did raise the first threshold from 10 to 20 MB.
No shuffle is smaller than 10 MB, so demoting one just before its end only lets a newcomer delay it.

Within a coflow, flows take turns of 256 MB. Running each to its end is 1% better on `peak`, but in the ideal model it leaves the `mesh` giant
13 to 20% late (an earlier experiment). Turns of 16 MB cost 1 to 3%.
