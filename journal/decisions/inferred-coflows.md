# Coflows that nobody names

2027-01-08

Status: current

## The problem

An unclaimed connection joined its tenant's standing coflow, in the lowest queue. So once one team had the Spark plugin, the small jobs of every other engine waited behind its giants, and had only the slice.
On four emulated hosts of 300 Mbps, small jobs of Dask, Trino, Flink and HDFS took 1.6 to 2.9 times as long as with no scheduler at all.

## What is one coflow?

| option | outcome |
| --- | --- |
| Each connection's burst. | Not built. A thousand connections would be a thousand small coflows, and only the allowance would hold them. |
| The leader clusters flows, and hands out IDs. | Not built. A small shuffle is over before its first report, and ranks would need a leader. |
| A new claim, with a new ID, for each burst. | Not built. A claim costs two opens and a chain of endings on every connection, which is what made `crowded` slow. |
| **One ID for each source, whose count starts again.** | Chosen. A source is a tenant, an application and an entry of `unclaimed_ports`. Each host derives the ID, and a new burst costs no message. |

It is the entry and not the port, since Spark's executors take a port each from a range.

## When does the count start again?

The figures are simulated, before waiting bytes counted: a port of 1 Gbps, one minute, and a registered giant that begins with 2 GB of service. The other tenant has an endless backlog, and pauses for 200 ms after each burst.
Cells are its part of the port. With no pause it has 0.57, since it begins with no service.

| burst | a count that starts from 0 | with the debt |
| --- | --- | --- |
| 100 ms | 0.33 | 0.33 |
| 200 ms | not run | 0.50 |
| 400 ms | not run | 0.65 |
| 1 s | 0.67 | 0.55 |
| 5 s | 0.85 | 0.57 |

The guess had been that the allowance would make pausing pointless, as it does splitting. It does so only slowly: it counts each queue by itself, and forgives two thresholds' worth in each.

So a source keeps a **debt**, which is what it has moved less what it has left unused. A new burst starts from 0, but only for as many bytes as the pause had room for, and then takes the debt on.
A plain leaky count would be simpler, but a small job would then pay for the giant before it on the same connections.
Bursts of 400 ms still gain an eighth. A debt that drained more slowly should stop that, but would sink a server that keeps a port a third full with small queries.

A burst is over after a review of 100 ms under an eighth of the port. Demanding silence would not do, since heartbeats share the ports. A source that waits is never quiet, or starving a giant would promote it.

## Across hosts

A registered coflow's hosts pass on the highest count that they have heard. With counts that fall, that rumour would echo between two hosts for as long as either had a heartbeat.
So a host tells only its own score, and a lane's figure is believed only when it rises. The width is the host's own number of peers, which is exact for an all-to-all shuffle.

Its waiting bytes count as a registered coflow's do, unless their reader has stopped. Within a queue an inferred coflow goes after the registered ones, so leaving the plugin out gains nothing. Among themselves the older burst goes first. Taking turns by flow, as standing coflows do, would reward connections.

## Showing it

Hosts report their bursts, and the leader joins those of a source that overlap. No rank depends on that, so it is kept in memory only. An inferred coflow ends as `unverified`, which the promises allow for a job that never named its connections.

Each receiver also times how long a coflow has a backlog. That is the network's part of its time, and serves `explain`, each tenant's waiting time, and `report`.
`report` used to compare two simulations, and promised 1.9 times where enforcing gave 33: simulated fair sharing has no queues or losses. Comparing with the observed time would count a job's computing as a gain.
It now replaces only the measured backlog with the simulated time.

## Measured

Emulated: real engines on four network namespaces with links of 300 Mbps, on 7 cores. Another tenant runs an endless giant of 48 connections. Each row is one run, and cells are the median of up to 9 small jobs, in seconds.
The target for the last column was 1.5. It was 4 to 28, with times of 2.39, 3.51, 10.99 and 9.60 s.

| | code | idle, plain TCP | idle, scheduled | beside the giant, plain TCP | beside an unclaimed giant | beside a registered giant | that over idle, scheduled |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Dask | first version | 0.42 | 0.44 | 1.39 | 0.45 | 0.48 | 1.08 |
| | `5e48373d` | 0.40 | 0.30 | 1.67 | 0.43 | 0.41 | 1.35 |
| Trino | first version | 0.82 | 0.45 | 1.66 | 0.79 | **2.30** | **5.2** |
| | `5e48373d` | 0.84 | 1.01 | 1.77 | 0.92 | 0.88 | 0.87 |
| Flink | first version | 0.77 | 0.79 | 8.35 | 0.93 | 0.83 | 1.06 |
| HDFS | first version | 0.32 | 0.34 | 12.6 | 0.81 | 0.82 | **2.4** |
| | `428acf68` | 0.32 | 0.35 | 10.4 | 0.59 | 0.58 | **1.65** |

Trino's idle times still include some of its warm-up. A registered giant moved 825 to 958 Mbps beside these jobs, and 1,040 to 1,120 over plain TCP, where they ran less often.

**Trino's first run** was slow because one flow counted as waiting for ever, so that its source's burst lasted for minutes and sank to the giant's queue. `explain` showed that in a second run.
A flow that has not moved for 1.5 s no longer counts. Why that flow was stuck is not known: it did not happen again in two runs that would have logged it.

**HDFS missed the target.** Its pipeline is one flow on each port. A registered coflow of one flow and 10 MB was as slow, 0.47 s against 0.30 idle, while three flows took 0.30. So the cause was not the inference:
below the top queues a sender used credit in the order of its arrival. `52b0803c` changed that, which is between the two rows. [A later entry](../measurements/a-real-clusters-targets.md) mends the rest, and `report` too.

**Spark's own traffic.** Stock Spark broadcast 2 MB and collected 3 MB, on three hosts of 300 Mbps and 3 cores, with its block managers' and driver's ports listed. The plugin leaves those connections alone. One run each, medians of 7 to 9:

| | idle | beside a giant |
| --- | --- | --- |
| plain TCP | 0.47 | 1.97 |
| ranked last, `91796886` | 0.50 | 3.61 |
| inferred | 0.48 | 0.73 |

**`report`.** A fetch of 3 MB ran ten times beside a giant while the hosts observed, and ten times once they enforced. Four hosts of 1 Gbps shared 3 cores. Cells are three runs, and the target was a factor of two.

| | promised | measured |
| --- | --- | --- |
| unclaimed | 2.3; 11.2; 2.6 | 4.1; 17.0; 4.4 |
| registered | 5.4; 6.0; 13.3 | 13.9; 11.9; 29.7 |

So it erred low, and by 2.0 to 2.6 times for registered coflows. About 60 ms of theirs pass for the job's own, probably claims and requests that wait in the same full queues.

The first comparison found no gain at all, which was an old bug. An observing gate takes its port for 100 Gbps, and reserved a slice of that. After the switch those bytes went first for over 10 s, and the fetch took 0.5 s and not 0.04.

## Whose it is

A socket's cgroup is read in the handshake, as a number. The agent finds its path by searching the listed cgroups, away from its lock, and the connection goes by its user meanwhile.
Matching ancestors in the kernel would spare that, but a service gets a new number at each restart, and its first connections would be wrong for good.

## Stopping a host

A stopped agent left its host's listed ports at 7%. The choice to release them is part of a drain, and is replicated, because the other end's kernel keeps a floor too, and must also let go of connections that open later.
A released connection keeps its slot, so that it is scheduled again afterwards. That slot at first still answered signals. If the far agent had died before the release, its kernel then waited for credit for ever.

## The ledger

| option | outcome |
| --- | --- |
| A file on each host. | Not built. It dies with the host, and an export would have to ask thousands. |
| Each host's running totals in the log. | Not built. It would be exact, at a row for every host and application. |
| **Sums by day in the registry.** | Chosen. A registered coflow is charged by the entry that raises its count. Hosts report other bytes once, and the leader saves those every 2 s. |

So a fault can only make it too low. In one run it had 23.6 GB where the links had carried 23.8, and the same after all three coordinators were killed.

## What is left

- One source's small shuffle ranks with its giant if the two overlap. Only a connector can tell them apart.
- What the leader pays for bursts in a large cluster has not been measured. A host reports at most 128 at once.
- The simulator and the outside audit play no unclaimed traffic.
