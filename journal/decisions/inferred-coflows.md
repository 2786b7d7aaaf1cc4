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

The figures are simulated: two cores of hosts, a port of 1 Gbps, one minute, and a registered giant that begins with 2 GB of service. The other tenant has an endless backlog, and pauses for 200 ms after each burst.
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

Within a queue an inferred coflow goes after the registered ones, so leaving the plugin out gains nothing. Among themselves the older burst goes first. Taking turns by flow, as standing coflows do, would reward connections.

## Showing it

Hosts report their bursts, and the leader joins those of a source that overlap. No rank depends on that, so it is kept in memory only. An inferred coflow ends as `unverified`, which the promises allow for a job that never named its connections.

Each receiver also times how long a coflow has a backlog. That is the network's part of its time, and serves `explain`, each tenant's waiting time, and `report`.
`report` used to compare two simulations, and promised 1.9 times where enforcing gave 33: simulated fair sharing has no queues or losses. Comparing with the observed time would count a job's computing as a gain.
It now replaces only the measured backlog with the simulated time.

## Measured

Emulated: real engines on four network namespaces with links of 300 Mbps, on 7 cores, one run each. Another tenant runs an endless giant of 48 connections. Cells are the median of up to 9 small jobs, in seconds.

| | idle, plain TCP | idle, scheduled | beside the giant, plain TCP | beside an unclaimed giant | beside a registered giant | that over idle |
| --- | --- | --- | --- | --- | --- | --- |
| Dask | 0.42 | 0.44 | 1.39 | 0.45 | 0.48 | 1.08 |

Before, Dask's job took 2.39 s beside the registered giant.

## What is left

- One source's small shuffle ranks with its giant if the two overlap. Only a connector can tell them apart.
- A giant in a low queue with one flow leaves a fifth of its port to those behind it. That was so before, and showed when a test ran at a large scale.
