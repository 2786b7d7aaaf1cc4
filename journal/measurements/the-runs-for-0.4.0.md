# The runs for 0.4.0

2027-01-10

**Against `9e688bcb`, `crowded`'s small p99 fell from 39 to 9.7, and its mean by a quarter. With real Spark, reads from a store meet their targets, but weights and the queries' tail miss theirs. Three attacks got worse.** [Every target has a verdict](the-targets-of-0.4.0.md).

Every run had a machine of 32 virtual cores to itself, and a new one for each batch. [The manual](../../docs/performance.md) has the headline, the simulations, one link and the coordinators. This entry has all other runs.
A figure in brackets lost over 2% of its time to the hypervisor. No promise broke unless it says so.

## Where the time goes

These are seed 7101 at `b83ecc32`, in place on 16 hosts of 1 Gbps, without `dscp`. A host's limit has its port carry every byte as soon as it is due. The run's limit also waits for each coflow's ideal end.

| seconds | `peak` | its limit | `crowded` | its limit |
| --- | --- | --- | --- | --- |
| half of the hosts have finished | 152.1 | 124.9 | 25.0 | 22.5 |
| 90% | 187.1 | 144.1 | 25.3 | 23.6 |
| the last | 198.7 | 158.0 | 25.8 | 24.8 |
| the run | 198.7 | 183.2 | 25.8 | 24.8 |

| a small shuffle's ms | `peak`: median | slowest 1% | `crowded`: median | slowest 1% |
| --- | --- | --- | --- | --- |
| register | 1.1 | 1.3 | 1.2 | 3.0 |
| open its flows | 2.1 | 2.8 | 4.2 | 9.0 |
| bytes | 13.5 | 297 | 12.1 | 365 |
| of those, behind other coflows' bytes | 0.1 | 250 | 6.3 | 319 |
| of those, waiting for senders | 0 | 6.8 | 0 | 18 |
| the receivers' word | 0.1 | 0.3 | 0.2 | 0.6 |
| seal | 2.5 | 2.8 | 2.7 | 4.7 |
| all | 19.9 | 305 | 22.9 | 383 |
| the limit | 13.1 | 40.7 | 6.3 | 27.8 |

| % of the time up to the 90% | `peak` | `crowded` |
| --- | --- | --- |
| ports: sending; waiting for senders; for producers; for the coordinator; idle | 46; 20; 3.5; 0.1; 31 | 79; 17; 0; 0.2; 3.9 |
| cores: busy; waiting for the disk; stolen | 16; 0; 0.1 | 44; 0.1; 0.6 |
| why the last host was last | it waited for others | it had more work |

The runs are within 1.09 and 1.04 times their limits. A small shuffle pays 6 to 8 ms besides its bytes, which is twice the limit of one of 10 MB. The slowest 1% mostly wait behind other coflows.

`peak`'s small p99 is 3.6 to 3.8, where `a5da1f87` had 5.9 to 9.1 on another machine. We did not run those in turn, and no change between them aimed at it, so **it counts as no gain**.

## Against older code

`crowded --hosts 16 --length 12s`, seeds 7501 to 7503, ran in turn at scale 25.

| | small p50 | small p99 | mean CCT, ms | makespan, s | an agent's cores |
| --- | --- | --- | --- | --- | --- |
| in place: `9e688bcb` | 7.3; 7.1; 7.8 | 35.6; 39.2; 42.0 | 666; 632; 693 | 15.3; 15.8; 15.7 | 0.63; 0.61; 0.63 |
| `042597a3` | 3.6; 3.5; 3.6 | 9.7; 9.3; 9.7 | 489; 465; 503 | 14.7; 14.9; 14.5 | 0.53; 0.52; 0.55 |
| streams on loopback: `c2366c4d` | 3.1; 2.7; 2.9 | 359; 18.3; 10.2 | 1,314; 732; 871 | 16.1; 16.0; 16.1 | 0.46; 0.46; 0.47 |
| `042597a3` | (2.4; 2.7; 2.7) | (6.7; 9.1; 6.7) | (469; 477; 485) | (14.4; 14.7; 14.4) | (0.65; 0.64; 0.66) |

Trials of the first file gave 47.3 and 665 ms for `9e688bcb`, and 338 and 1,313 ms for `c2366c4d`, which has only streams and no tuned links.

**The test beds differ, and that part is no gain.** `9e688bcb` was patched with the tuned links. But its jobs still end coflows in the old way, and its coordinators' logs were in memory, where today's are on a disk. [An honest test bed](../decisions/an-honest-test-bed.md) has the changes. There was no time for `peak` in turn.

On one link, in turn, a lone 10 MB by streams took 9.6; 9.6; 9.7 ms at `9e688bcb`, and 9.4; 9.7; 10.4 at `3fcbf4ad`. A lone fetch through tunnels took 2.4; 2.2; 2.5 ms, and 2.0; 2.1; 2.3.
So the manual's former 7.4 and 1.3 ms, of `c4ea51f5` on another machine, were not lost in this release.

## Real Spark

These are of `e609bcdd`, and the manual has each round. Five namespaces had links of 100 Mbps, with 10 ms of queue. Two such clusters ran at once, on 16 cores each, and 0.4% was stolen. Their scripts are not in this repository.

- **Queries.** One of four queries starts every 1.5 s, while two tenants each run a skewed shuffle of about 400 MB twice. Over all rounds the p95 is 1.88 s, against 1.40 idle. Stock Spark has 2.79 and 1.23.
  The query with a broadcast makes that tail, with 1.98 s against 1.41. Its slowest task runs no longer (935 ms against 907), so the time is lost outside the tasks. We traced it no further.
- **The store** is a server with no agent, read over 8 connections from each worker. Beside the queries the reads got 310 Mbps, against 369 with no scheduler. The queries take 2.5 to 2.9 s when idle. `usage` showed 768,000,768 bytes for 768,000,000 read and 768 asked.
- **The production job** ran beside three analysts in two tenants, who each repeat a shuffle of 45 MB. They finished 13; 15; 15 queries beside it with stock Spark, 25; 19; 20 at equal weights, and 16; 16; 10 at weight 3.

## Smaller runs

| run | commit | result |
| --- | --- | --- |
| A lone 10 MB in 20 flows, on 5 hosts | `042597a3` | 8.5; 8.6; 8.5 ms and 114 messages. CUBIC takes 1.7 ms, with the links' burst. |
| An idle network, 50 KB and 10 MB | `042597a3` | 6.5 and 8.9 ms to the last byte. CUBIC takes 1.1 and 2.7. |
| `BenchmarkNewConnections`, in fetches a second | `53a2220c` | One client of 64 KB: 505; 548; 532, against plain TCP's 1,783; 1,872; 1,773. Eight: 1,614; 1,628; 1,671 against 1,863. Eight of 1 MB: 119 against 120. A burst of 1,500 takes 0.61; 0.61; 0.54 s of the client's agent. |
| 4 and 8 hosts of 25 Gbps | before and with `1d7dffc5` | [Their own entry](../decisions/a-host-that-cannot-fill-its-port.md) has all runs. The manual leaves out seed 7302 on 8 hosts, which lost 6 to 10%: (5,131) ms against CUBIC's (10,107). |
| `peak --seed 11` on 160 hosts of 10 Mbps, with the leader killed | `47f8127f` | It collapses: (279 / 5,329). All coflows finished, and `exactly_once` held. **`progress` (23.8 s) and `tenant_share` broke. So did `service_rollback`,** by counts that were still withheld 3 s after the failover. |
| 20,000 synthetic hosts and three kills | `47f8127f` | Calls waited (31.6; 27.1) s, and **211 coflows did not finish** in the first run. |

The synthetic load answers a new leader for thousands of agents at once. A process that plays no load waited at most 50; 42 ms at a planned stop with 2,000 hosts, and 261; 356 ms at a kill with 10,000.

## Tenants' terms

These are simulated in place at `242e8e57`, at 25 Gbps and with one seed. They are percent of a port, beside a fluid model's.

| scenario | got | the model's |
| --- | --- | --- |
| two endless shuffles at 1:9; with 8:1 flows; on partly other hosts; started apart | 10.1:89.4; 10.0:89.5; 9.8:89.2; 10.2:89.3 | 10:90 |
| three at 1:9:10, of which the third's sender has only a tenth for it | **11.1:72.8:9.9** | 9:81:10 |
| a minimum of 60%; a cap of 30% | 61.9:36.2; 68.4:30.0 | 59:39; 70:30 |
| a department of eight beside two teams; with weight 3 and a cap of 50% | 49.3:12.5:37.3; 47.4:14.7:36.2 | 50:12:37 |
| eight teams' small shuffles beside one endless | 50.9:48.7 | 50:50 |
| a minimum of 40% beside a swarm | 40.8 | at least 38 |

These are of `b83ecc32`. With fair sharing, the production job takes 39.4 s, and the analysts' shuffles 4.8 s.

| scenario | the job, s | the others' mean, s | small p99 |
| --- | --- | --- | --- |
| the production job at weight 1; 3; 9; with a minimum of 50% | 39.5; 22.3; 15.1; 19.8 | 6.1; 8.9; 9.5; 9.3 | 3.5; 3.2; 3.2; 3.4 |
| a job among its tenant's shorter ones: normal; urgent; all urgent; in the background | 35.5; 19.8; 35.5; 35.5 | another tenant's: 1.9; 2.8; 1.9; 1.9 | 3.1; 3.0; 3.1; 3.0 |

**So the rule meets in the simulator what real Spark misses.** The simulated job always has bytes waiting on every port. We guess that Spark's skewed job does not, and that its share needs longer than a second's lag to build up. That is not traced.

## What the weights cost the attacks

These are the worst class's mean slowdown over fair sharing's, in three seeds. The target is 1.5.

| | `2c4800b1` | `242e8e57` | `b83ecc32` with `--share-lag 1h` |
| --- | --- | --- | --- |
| `twins` | 1.25; 1.45; 1.48 | 1.44; **2.55; 1.76** | not run; 1.45; 1.48 |
| `incast` | **1.54; 1.64; 2.03** | **1.78; 2.62; 2.22** | not run |
| `heavy-flood` | 0.22; 0.17; 0.37 | 0.80; 0.71; 0.95 | not run |

In seed 2 of `twins`, the rule lowers the twins' mean slowdown from 8.2 to 7.5. It raises their neighbours' from 3.8 to 6.8 for large shuffles, and from 2.4 to 7.8 for mid-sized ones. Small ones keep 1.6. We found this after the last change to the product, and did not mend it.

`peak` on 400 hosts has a mean CCT of 676 and 634 ms in seeds 1 and 2, where `2c4800b1` had 605 and 601. That fits the weights' known cost, but we did not run it without them. Strict Aalo and fair sharing gave the same figures as before. Runs that had not ended after 21 minutes were stopped, so the manual keeps `2c4800b1`'s for `ncdrf`.

## Figures that left the manual

These are of releases before this one, and were not measured again.

| run | commit | result |
| --- | --- | --- |
| `peak` on 2,000 simulated hosts | `2c4800b1` | Small p99 3.04, mean CCT 642 ms. A new run did not end in eight minutes on 12 threads. |
| `peak` on 100 emulated hosts, by streams | `569e2d2a` | Small p99 5.03, mean CCT 708 ms. |
| 48 hosts in three racks, with uplinks 90% busy | `50824917` to `c4ea51f5` | Small p99 13 in place, 7.6 by streams, and 80 with untuned CUBIC. The mean was 0.57 and 0.53 of CUBIC's. |
| `bench spark --in-place --tpcds`, queries back to back | `5d3582b3` | The queries' p95 was 0.79 of stock Spark's. The sort took 1.15 times as long beside them, and 0.95 alone. |
