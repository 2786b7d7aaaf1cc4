# Attacking the policy

2027-01-04, with additions on 2027-01-05

Status: current

The policy was tuned on one generator, and tenants are selfish. We wrote eleven other workloads (`shufflefair workload` lists them) and
asked two things. No class within its tenant's share should be over 1.5 times slower than under `fair`. And no trick should more than
double the neighbours' mean slowdown. Figures are mean slowdowns, simulated with `--hosts 32`; the final ones are in
[performance.md](../measurements/measurements.md#attacks).

## Padding and understating failed as attacks

We had closed both by design. Finished flows promote a coflow only as far as its bytes bear them out, so 1,400 flows of 1 KB count as
none. A stated width lasts until agents have reported. Neither moved the neighbours by more than the noise.

## Splitting worked

The first allowance metered only the top queues, at the tenant's share among those backlogged at that moment.

| the actor's shuffles, seed 1 | neighbour with mid-sized coflows | with large ones |
| --- | --- | --- |
| whole | 1.56 | 2.58 |
| in pieces of 100 MB | 4.27 | 4.31 |
| in pieces of 2 GB | 5.94 | 5.13 |

Pieces of 2 GB were below the allowance's reach. Pieces of 100 MB were metered, but the actor earned the whole port whenever it was alone,
so it met every newcomer with a clean slate. Under a flood with 8/11 of the weight, the mid-sized neighbour's slowdown was 140, against 26 under `fair`.

One rule replaced the three levels that we had. **A tenant's coflows rank no higher than a single coflow that had moved all that the tenant
has had beyond its share.** The excess is kept for each queue, over that queue and those above it, so a tenant's giant does not cost it its
small shuffles. Shares are by the ratio of weights among tenants seen on the port in the last 30 s, so their absolute size means nothing.
With it the rows above became 1.35 / 2.39, 2.09 / 2.85 and 2.13 / 2.74 (the neighbours' load had been lowered from 10% to 8% meanwhile, since 10% was more
than their share beside the heavy flood). `peak` did not change.

## The heavy flood, and the honest busy tenant

A flood with 73% of the weight stayed within its share, and still held the mid-sized neighbour at 75. A flow needs both of its ports free
at once, and the flood took each about three quarters of the time, independently. So above a fixed part of a port, a tenant of any
weight runs up an excess, though only its true share decides whether it goes last. That part is a real trade-off:

| part | the flood's mid-sized neighbour | an honest tenant that fills half of the ports with small coflows (`fair`: 35) |
| --- | --- | --- |
| none | 75 | 4.3 |
| **50%** | 4.5 | 4.8 |
| 40% | 3.0 | 19.8 |
| 33% | 2.4 | 16.8 |

We shipped 40% for a while as a compromise without measuring it. It was the worst of both. A tenant that honestly needs over half of a port
for small coflows will yield to its neighbours' mid-sized ones.

## A flood that was not over its allowance

On `greedy` the other tenants' small p99 was 12. The flood was held up at one end, so at the other it had no excess, and its hundreds of
older coflows stood first in the top queue. Now a tenant whose top queues have been backlogged for 0.4 s on end yields to other tenants'
top queues. That gave 3.4.

## Where a baseline beats us

**Large and wide, against narrow neighbours (`incast`).** `fair` gives a coflow of 30 flows thirty times what it gives one flow, so the
class of wide, large coflows does better there than its tenant's share warrants. We are 1.4 to 2.0 times slower for that class, and so is
`ncdrf`, which is fair between coflows. The other classes are up to 6 times faster. We left it: this misses our own limit of 1.5.
We tried measuring width by the narrower side, in case the flag was to blame. It did not help this class (5.56 against 4.96), and cost
`peak` 1 to 3%.

**Coflows all of one size (`twins`).** Serving the least-served first is at its worst here, and `aalo`, whose queues are ten times
apart and so nearly first-come, gives about 6 where we give 9 to 10 and `fair` 7 to 8. Wider queues cost the main job far more (3.64 against
1.90 in the ideal model, an earlier experiment).
