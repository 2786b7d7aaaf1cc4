# The targets of homes, and why five are missed

2027-01-08

These are the targets that [homes](../decisions/homes.md) were built for. Figures are the small p99 slowdown on `peak`, at seed 1. Three simulated ones are of seeds 1 to 3.

| | target | figure | cause of a miss |
| --- | --- | --- | --- |
| simulated, 400 hosts, until complete | 2.5 | **2.66; 2.59; 2.68** | The ending's commit, and the large coflows' bytes that are on the wire already. |
| the same until delivered | 2.2 | **2.226**; 2.139; **2.203** | Those bytes. An ideal order with no control plane gives 1.93. |
| simulated, 2,000 hosts, until complete | 2.7 | **3.06** | Leases wait 400 ms at that size, so shuffles of 200 MB to 1 GB keep a stale rank. |
| simulated, a round trip of 2.4 ms, until delivered | 4 | 3.67 | |
| emulated, 100 hosts, until complete, three runs | 3 | **6.71; 6.02; 5.71** | Until delivered it is 4.66, 3.96 and 3.37. The ending takes 2 ms at the median and 16 to 20 at p99, on 32 cores that were up to 80% busy. |
| simulated arrivals in the 2 s after the leader is killed, paused or cut off, until delivered, over the 3.32 with no fault | 1.5 | 0.92, 0.92 and 0.90 | |
| simulated, no coordinator for 10 s, until delivered | 7 | 5.71 | |
| a tiny Spark query over stock Spark, real, through tunnels and in place | 1.02 | **1.07; 1.06** and **1.07**; 1.01 | Through tunnels its two fetches wait 6 ms longer. In place they no longer do, and [about 4 ms](#a-tiny-spark-query) are spread over tasks and driver. |

- The runs of 400 hosts are of `deaa051b` with the change of `b4f75747`. They were stopped at 32 s, or at 16.5 s after the loss of a leader, and so were not audited. That of 2,000 hosts is older, from `0a975b3f`.
- The emulated runs are of `843f91cd`, on 32 virtual cores (AMD EPYC) that ran nothing else. No promise broke.
- After the pause, the p99 until complete is 24.9. It was 46.2 with [the longer timeout](../decisions/a-punctual-leader.md).

```console
shufflefair workload peak --hosts 400 | shufflefair sim - --faults pause-leader@13s+2s
shufflefair workload peak --hosts 100 > w.jsonl && shufflefair bench run w.jsonl --scale 250
shufflefair bench spark --idle --unshaped --workers 2 --sort-executors 1 --sort-mb 20
```

## What we tried

Each row is one change to `748d6a7a`, simulated once on the first 24 s of `peak` at 100 hosts and seed 4. Its p99 rests on 13 coflows, so the *tail* is given too: the mean from p98 to p99.5.
`crowded` has 32 hosts and lasts 12 s. **None was kept.**

| change | p99 | tail | mean CCT of `crowded`, ms |
| --- | --- | --- | --- |
| none | 2.76 | 2.68 | 394 |
| large coflows have 3 ms of credit out, and not 4 | 2.76 | 2.68 | 417 |
| 2.5 ms | 2.49 | 2.44 | 462 |
| 2.5 ms, only on a port with at most 8 coflows | 2.66 | 2.61 | 423 |
| the same with at most 4 | 3.04 | 2.85 | 401 |
| small coflows have 3 ms more, and not 1 | 2.75 | 2.70 | |
| credit is recalled from queue 3 on, and not 4 | 2.95 | 2.77 | |
| frames of 0.25 ms | 2.65 | 2.66 | |
| small coflows lead the token bucket by 0.9 ms, and not 0.4 | 2.79 | 2.71 | |
| the first queue ends at 10 MB, and not 20 | 2.83 | 2.80 | |
| **the pace of reports and leases of 2,000 hosts** | 3.13 | 2.94 | |
| and hosts ignore the leader's terms for a coflow's first second | 3.21 | 3.13 | |
| and hosts tell their peers how many of a coflow's flows have finished | 3.70 | 3.71 | |
| and leases do not wait for that pace | 2.94 | 2.84 | |

Only the narrow window would meet the target at 400 hosts, and it costs busy ports 17% of their mean. We had hoped to narrow it only on quiet ports, but most of the gain goes with the cost.

We had also expected peers' news to stand in for the leader's. It did worse than none, probably because one port that finishes early promotes a whole large coflow.
Prompt leases win back about half of what the pace costs. They would lift the bound on a large cluster's leases, and still miss the target.

## The ending

[In place it is now shorter](../decisions/a-shorter-ending.md): a median of 3.2 to 3.8 ms beside a giant, from 5.2 to 6.9. For streams we found nothing to remove.
In a trace of the 100 hosts at `f785806f`, the leader had its verdict 0.05 ms after the last read, the commit at 1.56 and the job its answer at 1.87. Those are medians of the 1,125 coflows of up to 100 MB. At p90 they are 1.04, 4.61 and 5.23.
One write of the log took 0.65 ms, and 4.74 at p99, on a disk that the three members share. The target is missed even until delivered, which follows the last read by 0.08 ms.

**That run's p99 was 776 ms,** because over 1% of its registrations were committed that late. We do not know why, and the run was stopped before its report. Until delivered, the p99 was 1.74 ms.

## A tiny Spark query

Spark's event log showed that each of the query's two fetching stages waited for a claim or a move. Since `4cf9eeb0` an executor gives those orders while the stage's first task is still starting.
These are real runs at `f785806f`, on six cores each. Three applications took turns in random order, for two rounds of 70 timed queries. The parts are trimmed means from the event logs, in ms.

| | stock | in place, before | after | stock | tunnels, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| the query's median, in each round | 152; 156 | 168; 161 | 163; 157 | 159; 155 | 165; 167 | 170; 165 |
| its execution | 131.5 | 141.3 | 135.9 | 131.2 | 143.0 | 143.7 |
| of that, waiting for fetches | 2.9 | 9.0 | 3.1 | 2.7 | 11.4 | 9.1 |

So the execution in place went from 1.07 to 1.03 of stock Spark's. No single part of the rest exceeds 1 ms. It is probably the plugin's own work, in JVMs that are still compiling.
Tunnels gained nothing overall: a request and its answer still pass through two agents. Rounds differ by more than the target's 2%.
