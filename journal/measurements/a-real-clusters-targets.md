# The targets for a real cluster

2027-01-08

Status: current

These are the targets for [pods](../decisions/pods.md), [inferred coflows](../decisions/inferred-coflows.md) and Spark. All figures are emulated: real programs in network namespaces, on links of 300 Mbps.
TPC-DS ran on a quiet machine, for three rounds. The rest ran once each, on three cores of a busy machine, at `a1e7f6ce` unless a row names another commit.

| | target | figure | the cause of a miss |
| --- | --- | --- | --- |
| a small job beside a registered giant, over its idle time: Dask | ≤ 1.5 | 1.16 (0.58 s) | |
| Flink | ≤ 1.5 | 0.88 (1.03 s) | |
| Trino | ≤ 1.5 | 0.90 (1.60 s) | |
| HDFS | ≤ 1.5 | 1.36 (0.48 s) | |
| a small shuffle in pods beside a giant, over plain TCP's time: routed; VXLAN | ≤ 0.15 | **0.17; 0.16** | Its idle time alone is 0.16 and 0.14 of plain TCP's. [Earlier runs](../decisions/pods.md#measured) had a slower TCP, and 0.12 to 0.16. |
| the part of Spark's shuffle bytes in pods that is scheduled, at `338c8a99` | ≥ 99% | 100% in four jobs | |
| TPC-DS queries beside a sort: p95 over stock Spark's, at `3a298349` | ≤ 0.7 | **0.84** | Their idle p95 is already 0.76 of that, and [their fetches wait no longer than when idle](#what-part-is-ours). |
| that p95 over their idle p95 | ≤ 1.2 | 1.11 | |
| that sort over stock Spark's | ≤ 1.03 | **1.06** (1.11; 1.00; 1.01) | The capacity leaves 3% of headroom, and the queries go first. Stock Spark's own rounds differ by 8%. |
| partial roll-outs, over no scheduler: the queries' p95 if only the sort has the plugin; only they, at `5d3582b3` | ≤ 1 | 0.78; 0.85 | |
| a fetch on an unlisted port, beside a registered giant | ≤ 1 | 0.12 | |
| a scheduled fetch beside a giant on an unlisted port, twice: unclaimed; claimed | ≤ 1 | 0.93 and **1.09**; 0.96 and **1.16** | No agent holds that giant, so all wait in its queues. Plain TCP took 1.65 and 1.41 s, and the scheduled fetch 1.53 to 1.64. |
| the gain from enforcing, over what `report` promised, with the change of `cdc08615` | 0.5 to 2 | 1.05 to 1.59 | |

Flink and Trino were still warming up when idle, and on three cores Trino mostly waits for those. [Runs on seven cores](../decisions/inferred-coflows.md#measured) gave 1.06 and 0.87.

Two rows were measured again later, on two cores. The unlisted giant has [an entry of its own](../decisions/beside-an-unlisted-giant.md).

## Pods, again

Plain TCP and the scheduler took three turns each, with eight fetches a turn. Cells are medians in seconds.

| | idle: plain; scheduled | plain TCP, by turn | scheduled, by turn | ratio of all 24 |
| --- | --- | --- | --- | --- |
| routed | 0.083; 0.087 | 0.612; 0.732; 0.597 | 0.091; 0.091; 0.089 | 0.137 |
| VXLAN | 0.086; 0.087 | 0.622; 0.525; 0.642 | 0.098; 0.102; 0.097 | **0.163** |

The wire alone needs 0.125 and 0.14 of plain TCP's time. The giant adds 4 ms routed, but 13 ms over VXLAN.
There the agents had the same capacity, and VXLAN's headers take all of its 3% of headroom. The manual says to lower it for them.
With 3.5% less, the turns took 0.094, 0.094 and 0.096 s, against 0.757, 0.623 and 0.614. That is **0.147**, so both meet the target, by less than plain TCP varies.

## TPC-DS

`bench spark --tpcds` runs queries 3, 12, 15, 20, 42, 52 and 55 at scale 1, with broadcast joins off. Every answer equalled stock Spark's. [The manual](../../docs/performance.md#spark) has the times.
The runs at `5d3582b3` had that option added, and the change of `534a5d3f`.

The queries first ran back to back. Their p95 was then 0.79 of stock Spark's and 1.03 of their idle one, and the sort took 1.15 times as long.
But that is not the same work: 103 queries fitted beside the scheduled sorts, and 75 beside the stock ones. The table has a query every 3 s on both sides, and later code.

### What part is ours

Spark's event logs give each query's wait for fetches. Cells are means for one executor, in ms, from one round each.

| | stock: idle; beside the sort | with the plugin | the sort, over stock Spark's | the queries' p95, likewise |
| --- | --- | --- | --- | --- |
| two workers, 100 Mbps, three busy cores, at `d081ef2b` | 534; 1,338 | 531; 550 | 1.14 | 0.80 |
| four workers, 300 Mbps, seven cores, **0.5% of headroom**, at `f785806f` | 107; 307 | 101; 90 | 0.95 | 1.15 |

The scheduler removes all of the sort's effect on the fetches. But that is 0.2 s of a query of 1.5 s, so no order on the network can reach 0.7. What the sort still adds lies outside the fetches, probably in waiting for cores.
The second row's p95 is the slowest of 11 queries. Its median was 0.87 of stock Spark's.

In the first row the links carried 9.65 MB/s with the plugin, whether or not queries ran, so the sort lost just the time of their bytes. It met 25 of them, and stock Spark's sort only 19, since those fell behind.
The headroom is ours. With less of it the sort met its target in the second row, but one round proves little where rounds differ by 8%, and the output of its twin with 3% was lost. The benchmark keeps 3%.

## HDFS

It took 1.75 times its idle time. One flow of 10 MB was fine beside the giant, at 0.31 s against 0.29. A program that relayed them over two hops, as HDFS does, took 0.41 s.
With thresholds four times as high it took 0.30, so the loss began below the top queues. Cells are medians of ten, in one run each.

| change | seconds | the giant, Mbps |
| --- | --- | --- |
| none | 0.41 | 939 |
| a receiver's window leaves out the credit of lower queues | 0.40 | 939 |
| four more queues below the top ones ask for a whole window at once | 0.37 | 932 |
| **a sender's window leaves out the commitments of lower queues** | 0.31 | 922 |
| all three | 0.31 | 925 |

Below the top queues, all of a sender's flows shared one window. The giant's credit lay unused in it, because the better flow went first, and that flow then had no room to ask.
`a1e7f6ce` has the third change, for connections in place only. Simulated in place on 16 hosts, the mean of `crowded` went from 265 to 260 ms, and `habits` did not change.

## `report`

It promised 2.2 to 2.3 times too little for registered coflows: 58 to 63 ms of each passed for the job's own, where enforcing left about 10.
A receiver hears of a backlog only a round trip after the request, and a claim takes another. Behind full queues those are long, so an observing host now adds them to the backlog's time.
In one run on crowded cores the simulation itself took 110 ms and not 30, probably because a late report passed for a later wave. A wave can now be only as late as the coflow had time with no backlog.

| a fetch of 3 MB beside a giant | promised | measured |
| --- | --- | --- |
| registered, 1 Gbps, before | 6.2; 7.6 | 14.4; 16.8 |
| registered, 1 Gbps | 11.2; 9.1; 12.5 | 17.9; 13.0; 15.3 |
| unclaimed, 1 Gbps | 7.2; 3.6; 6.4 | 8.0; 4.2; 7.0 |
| registered, 300 Mbps | 7.6; 10.0 | 10.0; 13.0 |
| unclaimed, 300 Mbps | 4.6; 17.9 | 4.9; 18.9 |

## Spark's own traffic

Stock Spark had two executors, with its driver's and block managers' ports listed. Cells are medians of seven, in seconds.

| | idle | beside a giant, observing | enforcing |
| --- | --- | --- | --- |
| a broadcast of 2 MB | 0.41 | 1.93 | 0.47 |
| a task's binary of 0.9 MB | 0.26 | 1.13 | 0.35 |
| two results of 1.5 MB | 0.33 | 1.33 | 0.41 |

## Pods under faults

The author of `534a5d3f` repeated [the reader's run](a-reader-of-pods-and-connectors.md#pods-under-faults) with that change, routed. None of 35 lost interfaces broke a bound, where 10 of 39 had. The highest load was 102%, and 50.6% with no coordinator.
No byte of 4.8 GB was wrong, and no coflow stalled. One completed although a killed server had more to write (T322).
