# The last failing seeds, floods, and slow hosts

*2027-01-05.* All figures are simulated. Seeds are those of `shufflefair torture --scale 250`.

## The problem

Two of 2,000 seeds [still broke a promise](longer-than-every-time-out.md#what-is-left), and each earlier mend had only moved the failures to other seeds. So we looked at the near misses too,
and swept the corner where they gathered: a slice of 25 or 40%, with paths of exactly 10 ms. That found four defects of the scheduler and one of the audit.

| seed | before | after | cause | mend |
| --- | --- | --- | --- | --- |
| 1714; 2245 | stalls of 1.07; 0.90 s | 0.67; 0.61 | A coflow had waited at one receiver, which then died. At its other receiver a reader ended a rest just then, and the wait began again. | The end of a rest is a new backlog, and is probed at the next review. |
| 2207 | 1.42 s short | 0.44 | 1,500 flows began at once. The receiver spent a tenant's budget on turns of up to 12 s for some peers' flows, and the other peers waited for 4 s. | Flows that are late are paid first, and only what is left is paid ahead. |
| 1465 | 1.90 s short | 0.41 | A healthy flow was taken for faulty, and the slice served it last. On a full port it got nothing for whole reviews. | A faulty flow goes last only at the floor with a slice of over 22%, where there is no room for both. |
| 5692 | 0.87 s short | 0.44 | A path of 10 ms, behind the port's own queue of 3 to 5 ms, was taken for a long path. | A path within the promise may also have the port's median queue, up to 5 ms. |

The figures of 1465 are by the audit as it was. `TestHarshRunsThatOnceFailed` replays these seeds, and each mend has a test of its own, since any change moves a seed's events.

**What lost.** Shorter turns also mend 2207, and would have let us remove a rule. But each turn costs packets, and `squeeze` at a slow host then broke:

| longest turn | seed 2207: s short | `squeeze` seed 1 at `--slow-hosts 0.8`: stall; s short |
| --- | --- | --- |
| 12 s, as it was | 1.37 | 0.79; 0.64 |
| 3 s; 4 s | 0.49 | 1.09; 1.18 |
| 1.5 s; 2 s | 0.44 | 1.77; 5.4 |
| **12 s, and late flows first** | **0.54** | **0.78; 0.59** |

We first allowed that queue to every path, however short. Small p99 on slow hosts then rose from 15.5 to 17.1, over its test's limit of 17. It is now 15.9.

We also tried never putting a faulty flow last. At the floor with a slice of 40%, a healthy tenant then got 33% of the port where it was due 40.

## The audit owed bytes that had been delivered

Seed 1986 was a false alarm, as we had guessed. A flow never accrues more than the bytes that it had ready, and the audit applied that cap to the whole backlog. A flow that had run ahead of its due,
and then kept in step with a slow producer, was owed bytes that it had delivered before the window began. No scheduler could pay those.

The cap now holds within each window, at every time in it. Seed 1986 falls from 1.44 to 0.003 s. Seeds 3549 and 10101 were the same case. Seed 1256 passes too, so its mend was not needed for the promise.
The new rule would also have passed 1465, whose flow did finish within the window, but that flow was really held back, and we mended it under the old rule.

Our first correction counted every delivered byte as accrued. That is simpler, but weaker than the promise: a flow's lead would have hidden its sibling's shortfall.

## A flood is no busy tenant

On `greedy` with 400 hosts and seed 2, the other tenants missed both aims. There were two causes.

- **Mid-sized coflows.** Every tenant may use a quarter of a port for nothing, and so the flood took that quarter in front of them for good. A flooding tenant is now allowed only its true share.
- **Small coflows.** The four that decide the p99 all came in the flood's first 150 ms, before it had 16 coflows waiting.

| waiting coflows that make a flood | `greedy`: small p99; mid mean | `habits` seed 2: small p99 |
| --- | --- | --- |
| 16, with the quarter | 8.14; 3.60 | 54 |
| 16 | 8.14; 2.06 | 54 |
| 12; 10 | 8.13; 2.05 and 6.74; 2.06 | |
| **8** | **3.49; 2.02** | **69** |

**Eight has a price,** since an honest tenant can have that many waiting: 69 is 1.7 times the ideal of our order, where the aim is 2. Seed 1 of `habits`, and `crowded`, do not change. `greedy` also meets both aims on seeds 1, 3, 4 and 5.

## Where the tail of `peak` goes

Small p99 is 2.85 on 400 hosts, against an aim of 2.5. On 100 hosts, a third of the 45 slowest are coflows of 100 MB and more that wait for each other. The rest have under 100 MB, and wait on the receiver's link.

| `peak`, 100 hosts | small p99 | mean CCT, ms |
| --- | --- | --- |
| as it is | 2.87 | 703 |
| a model whose ingress links never queue | 2.46 | 711 |
| a model whose links are 3% faster than the configured capacity | 2.70 | 700 |
| large coflows tolerate 1 ms of queue, and not 3 | 2.82 | 712 |
| credit is recalled from queue 2 on, and not 6 | 2.85 | 700 |
| credit slows by 3% while the queue is over 1 ms; by 10% over 1.5 ms | 2.87; 2.75 | 714; 715 |
| small coflows may have 3 ms more credit out, and not 1 | 2.95 | 700 |

So that queue is the whole gap. Draining it gains little, which suggests that it comes in bursts, when several senders use the credit that they hold. We changed nothing.

## Slow hosts are not mended

**`squeeze` seed 7 at `--slow-hosts 0.8`** stalls for 1.25 s and is 10 s short. We had thought that the first core held there. It does not: 1.66 s and 5.4 s.
The slow host receives 2,000 coflows, and the model charges it a packet for every probe, although a sender writes some 70 at once. That alone is three quarters of its processor.
With one packet for such a batch, the seed has 0.64 s and nothing short, and it holds at 0.5 too. We left the model as strict as it was. At `--slow-hosts 0.9` the seed only just holds, with a stall of 0.99 s.

**`peak` on 100 hosts at `--slow-hosts 0.4` is worse than it was:** a stall of 1.8 s and a small p99 of 1,192, against 0.57 s and 77 in the first core, on seed 1.
Two thirds of such a host's processor go to packets, one for each message, since it has many peers. Probes and the slice do not yield to its queue, which swings up to 400 ms. The first core gathered messages on a slow path.

| | stall, s | small p99 |
| --- | --- | --- |
| as it was when we tried these | 1.60 | 965 |
| a later second probe; small coflows that yield at 8 ms | 1.68; 1.79 | 1,049; 1,193 |
| a base RTT that is remembered for 15 s | 1.16 | 900 |
| and the slice's window shrinks from 30 ms of queue on | 0.80 | 1,325 |

We did not take the last. It leaves the slice one frame for each round trip, which is under 2% of a fast port, so it would trade this breach for one of `tenant_share`.

## An overloaded machine is not mended either

Emulated, `go test ./test/blackbox -long -strain -run SlowHosts` on 32 cores with a load average of about 150: three of the first 12 cases broke `tenant_share`.
They were `delay-12ms,h0` (10.2 s short), `nudge-agent,excused,h1` (5.1 s) and `delay-300ms,h1` (1.6 s). Each saw three or four stalls of the machine, and every host's window had shrunk to one frame.
The six cases that saw no stall all held, and so did three that saw some. The simulator's versions of these cases hold.

We have two guesses, and have tested neither. When every RTT is long, all peers get one grade, so the excused host dilutes the others' shares. And a reserved flow's window covers at most 3.3 ms of queue.
