# The slice is a debt, not a reservation

2027-01-04

Status: superseded by [the slice by round robin](the-slice-by-round-robin.md)

Every tenant is promised its share of a tenth of every port, over 60 s, and every coflow a byte a second. The obvious way is to serve
the slice first. In the ideal model that takes small p99 slowdown from 1.77 to 1.90, and 2.12 with a slice of 20% (earlier
experiments). But a promise over a minute need not be kept in every millisecond, and small shuffles live for milliseconds.

All figures are simulated. Debts and rescues were kept for each flow then, and [no longer are](paying-by-tenant.md).

## The design

A flow is due the smaller of what its two ports owe it, and neither end knows the other's crowd. We did not want to exchange rates.
Instead each end keeps its own balance: what its port has owed the flow, less all that the flow has moved, by whatever right. The
true debt is at most the smaller of the two. A sender whose balance has stood for 0.3 s claims it, and the receiver agrees to as much
as its own allows. What is agreed is served after small coflows, until it has waited for 50 ms of the port, and then between them.
No coordinator is involved, so all of this goes on at the floor.

## The size of the slice

`peak` on 400 hosts, as small p99 slowdown / mean CCT in ms, for seeds 1, 2 and 3 (`sim --slice`, at f854f3c):

| slice | 1 | 2 | 3 |
| --- | --- | --- | --- |
| 1% | 3.14 / 642 | 3.12 / 659 | 3.18 / 654 |
| 5% | 3.11 / 645 | 3.15 / 663 | 3.21 / 663 |
| **10%** | 3.11 / 655 | 3.16 / 674 | 3.20 / 674 |
| 20% | 3.15 / 682 | 3.18 / 696 | 3.20 / 707 |
| 40% | 3.47 / 740 | 3.29 / 741 | 3.47 / 775 |

Up to 20% the slice costs small shuffles nothing that we can measure. Mid-sized coflows pay for it. We keep 10%, at 2 to 3% of mean CCT.

## What the random runs taught us

The design passed `peak` at once. That meant little, since ordinary traffic gives every tenant several times its due. Then
`shufflefair torture` drew slices of up to 40%, paths of up to 10 ms and hosts at the floor, where 44% of a port is owed and 50% is all
there is. About one seed in 16 failed. In the order in which we mended them:

1. **A rescue for each coflow was not enough.** It could go to a flow whose reader had stopped with room in its buffer. Telling that
   from the agent would have needed a report for every read. Now every flow that has been still for 0.6 s gets a sixty-fourth of a
   frame before all else. The code got shorter.
2. **The slice was paced by bytes.** On a long path the port is not full, so a fifth of what flowed was less than a tenth of the port.
   It is paced by time now, and may hold more credit in proportion to the measured round trip.
3. **In what order are debts paid?** We got this wrong three times. By turns, a frame each: with 400 flows owed, credit waited
   for its turn, went back, and was asked for again, and a tenant fell 24 s short (seed 584). Each debt in full: three senders and three
   receivers in a ring blocked one another for a third of the time (seed 3212). Paced installments (64f36be) mended neither. What works
   is the oldest debt first, where a byte falls due at the flow's own rate, with credit for the slice given unasked and kept by a sender
   that is paying. With that, pacing made no difference (peak on 100 hosts: 710, 767 and 678 ms with it, 713, 769 and 682 without), and
   it went (4c172b3).
4. **Flows to a faulty host diluted the others.** The promise does not count them, nor for a second after the fault. A gate now
   doubts a peer that has lost its link or left a plea unanswered, and for 0.7 s after it speaks again. Before that, we had shortened
   every delay in the design for large slices, which mended most of the seeds at hand and not the cause. Printing what was
   owed and delivered in each quarter of a second showed the cause in a minute, and we should have done so first.

Halfway through this list (f854f3c) we ran 10,000 seeds, and 13 broke `tenant_share`; the twelve that we replayed all had a slice of 25% or more. The
seeds that taught us most are in `TestRandomRuns`.

## What real machines added

A delay of 40 ms between two halves of a cluster broke the share of a flow *within* one half: the promise leaves long paths out of the crowd, and the gate did not. Timing credit
could not tell a long path from a sender that held it, so credit now carries the receiver's clock, which comes back advanced by the time that it was held.

And a link paused for 0.3 s while its coflow had already waited 0.7 s. One flow of a coflow that is still now pleads after 0.3 s, with the rescue of every flow behind it. We thought that it cost nothing, until
one seed in 10,000 failed (7208): we had let that time shrink with a larger slice, like the others. It is fixed at 0.3 s now.

## Skipping the slice

A tenant that has a port to itself needs no slice, yet its waiting flows claimed it and disturbed those that streamed. Keeping a
balance for each tenant, and refusing claims while it was ahead at both ends, broke seed 584 again: tenants near their share were refused
and then claimed in a lump. A tenant now counts as content only if it had four times its share in the last 0.1 s, which covers the time
to the next claim whatever happens. It gains the `mesh` giant under 1%.
