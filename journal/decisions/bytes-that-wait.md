# Bytes that wait count as sent

2027-01-08

Status: current

Least attained service gives every new coflow a trip through the top queues. Where shuffles are alike, as in `habits`, that
made us no faster than ideal fair sharing. On `crowded` our mean was almost twice that of SEBF, which knows sizes. No job
declares a size, but a sender already holds some of the bytes that it will send, and those are a lower bound.

Cells are **small p99 slowdown / mean CCT in ms**, simulated unless they say otherwise. We tuned on seed 1, and on only the first
12 s of `crowded` and `habits` (32 hosts). A p99 of these workloads moves by a tenth for no reason.

## What we built

- **Waiting bytes.** Each port adds up what waits for it, and the coflow's busiest port is the one with most bytes sent and waiting.
  That figure already travels in every message between agents and in the kernels' signals, so neither format changed. It never
  falls, so it can only demote. The leader gets it in its rows. Without that it would plan rates for giants ahead of a coflow that
  only the gates know to be large.
- **The unfinished fraction counts in full,** and no longer under the square root. It is still worth at most two queues.
- **Six more queues,** up to 10 TB.

| what waits | where the agent learns it |
| --- | --- |
| streams | all of a blocked `Write`, and the rest of a file in `ReadFrom`; the client says so with each piece |
| tunnels | the agent's buffer, and what a full read has left in the socket |
| in place | the socket's send buffer |

## Each change by itself, on seeds that we did not tune to

| | `crowded` 2 | `crowded` 3 | `habits` 2 | `habits` 3 | `peak` 2, 100 hosts, 8 s |
| --- | --- | --- | --- | --- | --- |
| before | 6.47/602 | 5.97/602 | 72.0/625 | 32.8/546 | 2.51/534 |
| waiting bytes | 5.03/518 | 4.92/540 | 41.3/456 | 25.3/414 | 2.63/532 |
| the fraction in full | 6.24/531 | 5.97/534 | 54.1/554 | 27.8/483 | 2.57/537 |
| **both, with 21 queues** | 5.95/471 | 5.20/482 | 35.5/428 | 21.1/378 | 2.56/527 |
| both, but only 4 MB of a flow are in sight | 6.50/522 | 5.92/529 | 61.4/548 | 28.0/476 | 2.52/531 |

**The last row is what sockets give at 25 Gbps: 1 to 2%.** A simulated stream shows 25 MB, as a program does that writes
blocks of that size. `bench run --scale 250` flatters the hint further, since it divides sizes and not buffers. So a job on plain
sockets can count on the fraction's 11%, and the rest takes large writes or files.

The queues matter only for giants, so we measured them in the fluid model, on the Facebook trace (mean CCT in s):

| | 15 queues | 21 queues |
| --- | --- | --- |
| as before | 27.1 | 26.1 |
| every produced byte is in sight | 30.6 | 24.5 |
| the fraction in full, worth up to four queues | 25.3 | not run |
| both | not run | 25.1 |

## It made the headline worse, at first

Single runs of `peak` had hidden that. So we pooled four seeds on 100 hosts, which is 6,600 small coflows. A shuffle of 30 MB now starts
in queue 1 or 2, and only queue 0 could ask for a whole window at once and recall large coflows' credit.

| | `peak`: small p50; p99 | its mean CCT | `crowded` | `habits` |
| --- | --- | --- | --- | --- |
| before waiting bytes | 1.43; 2.69 | 738 | 383 | 425 |
| with them and the fraction | 1.46; 2.78 | 706 | 318 | 299 |
| a first threshold of 40 MB | 1.43; 2.65 | 706 | | |
| five queues recall, from queue 5 | 1.40; 2.63 | 706 | 337 | 309 |
| five ask at once and recall, from queue 6 | 1.37; 2.62 | 708 | 332 | 349 |
| the same, from queue 5 | 1.36; 2.58 | 709 | 340 | 348 |
| that, with frames of 0.25 ms | 1.35; 2.53 | 718 | | |
| **three ask at once and recall, from queue 4** | **1.39; 2.58** | **705** | **319** | **299** |

The headline itself, 30 s on 400 hosts with seeds 1 to 3, is now 2.65, 2.58 and 2.67, where the manual had 2.80, 2.75 and 2.85. The mean CCT
fell from 644, 641 and 665 ms to 606, 602 and 624. The target of 2.5 is still missed. Until `delivered` it is 2.22, 2.13 and 2.20, and the rest is the commit.

The baselines' second queue gains from this too: strict Aalo's p99 on 20 hosts fell from 4.45 to 4.05.

## On real processes

Emulated on 8 hosts and 7 cores, with `--scale 250 --links 1 --congestion cubic --headroom 0.03 --priority=false`, seed 5, 10 s of arrivals.
These are waiting bytes, the fraction and the queues together, by streams. Cells are the mean CCT in ms of three alternating runs.
The machine's other cores were busy, and arrivals were up to 14 ms late at p99.

| | plain TCP | before | after | after, over TCP |
| --- | --- | --- | --- | --- |
| `crowded` | 1,336; 1,393; 1,393 | 1,061; 1,190; 1,089 | 696; 819; 852 | 0.52 to 0.61 |
| `habits` | 951; 937; 935 | 1,206; 1,356; 1,321 | 613; 740; 916 | 0.65 to 0.98 |

One pair in place gave 2,251 and 1,677 on `crowded`, with the cores over 90% busy. It shows that the hint works there, and no speed.

## Where least attained service is weakest

Three new workloads, on 16 hosts and seed 2. Cells are for one class.

| workload: class | fair | before | waiting bytes | the fraction | both |
| --- | --- | --- | --- | --- | --- |
| `stampede`: 10 MB, just after 40 large ones start | 252/278 | 23.7/24 | 4.7/9 | 24.8/24 | 4.8/9 |
| `stampede`: a neighbour's small ones | 158/373 | 20.9/75 | 12.3/42 | 20.9/74 | 12.2/43 |
| `stampede`: the 40 | 53.3/1,035 | 46.2/981 | 31.9/750 | 41.4/938 | 31.7/730 |
| `siblings`: the small stage | 15.8/43 | 5.4/21 | 3.2/12 | 4.6/20 | 3.2/13 |
| `blocks`: a neighbour's small ones | 407/357 | 4.1/30 | 4.6/32 | 5.2/33 | **6.1/37** |
| `blocks`: the waves | 8.8/815 | 8.4/740 | 8.6/662 | 8.6/708 | 8.1/663 |

**`blocks` got worse.** Waves of tiny blocks show nothing that waits, and look nearly finished from the second wave on. They now get
their two queues sooner. We accepted that for 11% of the mean on busy ports.

## Where the mechanism's cost goes

On the tuning runs the old order took 383 and 425 ms, and the same order in the fluid model 334 and 365: 15 and 16% more. The
gap is 20 to 26% over 30 s, because a backlog compounds. We took away one cause at a time.

| | `crowded` | `habits` |
| --- | --- | --- |
| as it was | 383 | 425 |
| reports and leases every 2 ms, not 20 to 60 | 378 | 407 |
| no limit of 105% on credit that came back | 381 | 428 |
| a round trip of 20 µs | 382 | 422 |
| commits in 10 µs | 382 | 426 |
| a slice of 1% | 372 | 424 |
| a sender uses large coflows' credit by rank, not as it came | 377 | 422 |
| frames of 0.25 ms | 375 | 423 |
| a bucket that is 1 ms deep | 376 | 422 |
| a sender's window of 1.5; 4 ms | 408; 416 | 463; 446 |
| a receiver's window of 2.5; 6 ms | 427; 381 | 440; 426 |
| no promotion for finished flows | 472 | 548 |

Our guess was the limit of 105%, and it costs nothing. The leader's pace costs 1 to 4%, because only the leader can promote. Nothing
else is worth over 2%, and both windows are at their best. What remains, about a tenth, we put down to matching, by elimination: a port that
commits little idles while it finds a partner, and one that commits more serves the wrong flow. Ports at 90% load
multiply any idle time: in the fluid model, 3% less capacity costs 17%. We found no cure for that.

One part of matching did have a cure. A flow may have 60% of its sender's window, a giant fills the rest, and credit was used as it
came. So a coflow with one flow lost 40% of the port to a giant in a lower queue. Means hide that, since most coflows have more flows.

| a sender uses large coflows' credit | one flow's slowdown | `mesh`: small p99 | `alltoall`, ms | `twins`, mean CCT |
| --- | --- | --- | --- | --- |
| as it came | 1.70 | 2.96 | 970 | 703 |
| as it came, and a lone flow has the whole window | 1.30 | | | 797 |
| by rank | 1.08 | 3.52 | 982 | 700 |
| **by coflow, and within one as it came** | **1.08** | 2.96 | 970 | 700 |

With the giant on both of the flow's ports, its slowdown only falls from 1.90 to 1.70. We did not find out why.

The last row of the first table was the surprise, and led to the fraction in full. That promotion was worth more than the whole mechanism costs.

## Against ideal fair sharing

With all of the above, and no history. The fluid model gives fair sharing.

| mean CCT over fair sharing's | all | small | medium | large |
| --- | --- | --- | --- | --- |
| `crowded`, seeds 1 to 3 | 0.59 to 0.60 | 0.15 | 0.76 | |
| `habits`, seeds 1 to 3 (small p99: 0.79 to 0.82) | 0.66 to 0.69 | the same | | |
| `peak`, 60 hosts | 0.55 | 0.22 | 0.54 | 0.89 |
| `steady`, 40 hosts | 0.72 | 0.48 | 0.69 | 0.88 |
| `hol`, 40 hosts | 1.00 | 1.35 | | 1.00 |
| `mesh`, 40 hosts | 0.70 | 0.16 | | 1.00 |
| `greedy`, 250 hosts | 2.96 | **3.0** | 0.15 | |

Nearly all of `greedy`'s small coflows are the flooder's, which the allowance holds back on purpose. Those of `hol` pay for a commit that the model lacks.

## What lost

All with waiting bytes, on the tuning runs.

| | `crowded` | `habits` | `peak` |
| --- | --- | --- | --- |
| **as built** | 4.55/320 | 19.6/305 | 2.67/534 |
| the fraction is worth up to four queues | 5.44/316 | 18.9/305 | 2.63/534 |
| its power 1.5, up to six queues | 5.84/300 | 16.1/283 | 2.78/525 |
| its square, up to four queues | 7.49/296 | 17.1/281 | 3.26/525 |
| up to four queues, and width to the power 0.75 | 4.48/309 | 14.7/298 | 2.84/537 |
| waiting bytes count twice, and the fraction as before | 6.85/339 | 16.9/306 | 3.05 on 400 hosts, against 2.61 |

More promotion keeps lowering the mean. But it pays a tenant that pads or chains its flows, and it raises the tail.
