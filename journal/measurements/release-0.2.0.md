# The figures of release 0.2.0

2027-01-05

These are the tables and notes that the manual had for release 0.2.0. The commits that they name were squashed into `abb1bb78`, so only that one is on main.
The manual kept them for 442 more commits, during which the simulated headline doubled and nobody saw it. The manual now shows only runs of commits on main, and no column for an earlier release.
[The runs on separate machines](release-0.2.0-real.jsonl) are kept with their commands.

- A cell with several figures lists every run: three workload seeds in simulation, and three repeats otherwise.
- **CCT** is a shuffle's completion time, from the request to register until the job learns that it is complete.
- **Slowdown** is the CCT divided by the time that the bytes need on an idle network. A **small** shuffle has at most 1 GB.
- **Simulated** runs use the production scheduler in virtual time, with ports of 25 Gbps, an RTT of 0.2 ms and commits of 2 ms.
- **Emulated** runs use real processes, sockets and disks on one machine. **Real** runs use separate machines.
  Workloads there are scaled down 250 times, to ports of 100 Mbps.

These runs were made before the bugs of the changelog were fixed. A comparison afterwards found only registrations slower, by about 1 ms at p99.

The glossary describes the baselines, and Benchmarks explains the commands.

## Against other schedulers

Where sizes differ, shufflefair has the shortest tail for small shuffles and the lowest mean. Strict Aalo comes closest in the tail, but leaves large shuffles without a byte for many seconds.
Where sizes are alike, NC-DRF and fair sharing have a shorter tail.

`peak` is half a minute at 70% load on 400 hosts, with a burst and with shuffles from 10 MB to 8 TB. `crowded` keeps 32 hosts 90% busy with shuffles from 10 MB to 4 GB.
`habits` keeps them 80% busy with shuffles that all have 300 to 900 MB. Every policy here pays for the same commits and credit.

| workload | policy | small p99 slowdown | mean CCT, ms | longest stall, s |
| --- | --- | --- | --- | --- |
| `peak` | shufflefair | 2.82 | 644 | 0.41 |
| `peak` | Aalo, strict | 5.05 | 934 | 12.4 |
| `peak` | Aalo, weighted | 11.8 | 1,470 | 18.0 |
| `peak` | NC-DRF | 25.0 | 1,187 | 0.09 |
| `peak` | fair sharing | 94.0 | 1,458 | 0.35 |
| `crowded` | shufflefair | 5.68 | 590 | 0.40 |
| `crowded` | Aalo, strict | 21.2 | 904 | 5.94 |
| `crowded` | Aalo, weighted | 53.1 | 840 | 4.68 |
| `crowded` | NC-DRF | 36.9 | 836 | 0.08 |
| `crowded` | fair sharing | 54.6 | 849 | 0.17 |
| `habits` | shufflefair | 29.8 | 469 | 0.40 |
| `habits` | Aalo, strict | 46.5 | 564 | 0.89 |
| `habits` | Aalo, weighted | 46.1 | 551 | 0.83 |
| `habits` | NC-DRF | 22.3 | 487 | 0.07 |
| `habits` | fair sharing | 25.8 | 497 | 0.15 |

*Simulated at commit `9defc2b`. No promise broke.*

```console
shufflefair workload peak --hosts 400 --seed 1 > peak.jsonl    # or crowded or habits, with --hosts 32
shufflefair compare peak.jsonl
```

The README's chart shows these runs. For Aalo it takes the better of the two forms. For fair sharing it takes the better of this run and the ideal model that the next section describes.

## At peak load

Small shuffles stay fast as the cluster grows. Most of what they lose is the fixed cost of a commit and a few round trips, which a lone 10 MB shuffle pays too.
At 2,000 hosts the leader asks for fewer reports, which costs some speed.

|  | shufflefair | target |
| --- | --- | --- |
| 400 hosts: small p99 slowdown | 2.82; 2.80; 2.91 | ≤ 2.5: **missed** |
| 400 hosts: mean CCT, ms | 644; 642; 663 |  |
| 400 hosts: mean CCT over that of the ideal order | 1.07; 1.08; 1.07 | ≤ 1.08: met |
| 2,000 hosts: small p99 slowdown | 3.34 | ≤ 2.5: **missed** |
| 2,000 hosts: mean CCT, ms | 690 |  |
| A lone 10 MB, RTT 0.2 ms: slowdown | 1.88 | ≤ 1.9: met |
| A lone 10 MB, RTT 2 ms: slowdown | 4.12 | ≤ 3.5: **missed** |

*Simulated at commit `9defc2b`. No promise broke.*

```console
shufflefair workload peak --hosts 2000 --seed 1 | shufflefair sim -
```

The **ideal order** is shufflefair's order in a fluid model that has no messages, round trips or allowance. **Ideal fair sharing** is the same model with equal rates for all flows, and stands for TCP at its best.
Both come from an earlier experiment whose program is not in this repository. They played the same workload files.

The next table is the same kind of load on real processes, with three durable coordinators and authentication on. The two releases ran in turn.

| 100 hosts | previous release | shufflefair | target |
| --- | --- | --- | --- |
| Small p50 slowdown | 1.38; 1.35; 1.35 | 1.21; 1.31; 1.22 |  |
| Small p99 slowdown | 4.18; 3.61; 3.18 | 2.93; 3.79; 3.06 | ≤ 2.7: **missed** |
| Mean CCT, ms | 758; 744; 748 | 735; 735; 734 |  |
| Cores used by all agents | 5.50; 5.47; 5.35 | 4.97; 5.67; 5.12 | no rise: **missed in 1 of 3** |
| Processor time lost to the hypervisor, % | 0.40; 0.20; 0.30 | 0.10; 2.20; 0.10 |  |

*Emulated at commit `9defc2b`. No promise broke. The previous release is commit `8d5730e`. The machine had 32 virtual cores (AMD EPYC), and ran nothing else.*

```console
shufflefair workload peak --hosts 100 --seed 1 > peak.jsonl
shufflefair bench run peak.jsonl --scale 250
```

## On busy ports

When ports are nearly full, any capacity that a scheduler wastes turns into queueing. Shufflefair beats ideal fair sharing when shuffles differ in size.
**When they are all about the same size, its tail is longer than under ideal fair sharing**, and on paths of 2 ms its mean is too. The order gains little then, and the mechanism still has a cost.

|  | ideal fair sharing | shufflefair | target |
| --- | --- | --- | --- |
| `crowded`: small p99 slowdown | 48.7; 92.5; 52.6 | 5.68; 6.37; 6.02 |  |
| `crowded`: the same over that of the ideal order | 10.0; 15.7; 10.4 | 1.17; 1.08; 1.19 | ≤ 2: met |
| `crowded`: mean CCT, ms | 796; 1,434; 874 | 590; 1,049; 657 |  |
| `crowded`: the same over that of the ideal order | 1.66; 1.70; 1.63 | 1.23; 1.25; 1.23 | ≤ 1.3: met |
| `crowded`: that ratio with an RTT of 2 ms | 1.66; 1.70; 1.63 | 1.55; 1.48; 1.50 | ≤ 1.8: met |
| `habits`: small p99 slowdown | 23.3; 35.7; 30.0 | 29.8; 52.3; 33.1 |  |
| `habits`: the same over that of the ideal order | 1.18; 1.08; 1.19 | 1.51; 1.59; 1.31 | ≤ 2: met |
| `habits`: mean CCT, ms | 458; 568; 461 | 469; 569; 420 |  |
| `habits`: the same over that of the ideal order | 1.20; 1.26; 1.31 | 1.23; 1.26; 1.20 | ≤ 1.3: met |
| `habits`: that ratio with an RTT of 2 ms | 1.20; 1.26; 1.31 | 1.48; 1.54; 1.44 | ≤ 1.8: met |

*Simulated at commit `9defc2b`. No promise broke.*

```console
shufflefair workload crowded --hosts 32 --seed 1 | shufflefair sim - --round-trip 2ms
```

A lone all-to-all shuffle on 32 hosts shows that cost by itself. It grows with the round trip.

| RTT | slowdown | target |
| --- | --- | --- |
| 0.2 ms | 1.01; 1.01; 1.01 | ≤ 1.02: met |
| 2 ms | 1.03; 1.03; 1.03 | ≤ 1.05: met |
| 5 ms | 1.07; 1.07; 1.07 | ≤ 1.1: met |

*Simulated at commit `9defc2b`. No promise broke.*

```console
shufflefair workload alltoall --hosts 32 --seed 1 | shufflefair sim - --round-trip 5ms
```

## Against plain TCP

Shufflefair is much faster than plain TCP when shuffles differ in size, and somewhat slower when they do not. The last shuffle of a run always ends later.

Here the kernel shapes each host's link to 100 Mbps. Plain TCP uses CUBIC on connections that are already open, and has nothing to register.
`crowded` and `habits` have 32 hosts, and `peak` has 50. In the last two rows, one flow shares its receiver's link with a TCP stream that no agent schedules.

|  | plain TCP | previous release | shufflefair | target |
| --- | --- | --- | --- | --- |
| `crowded`: small p99 slowdown | 275; 336; 337 | 43.4; 57.1; 88.1 | 9.39; 9.18; 13.3 |  |
| `crowded`: mean CCT, ms | 1,114; 1,116; 1,107 | 899; 888; 968 | 738; 735; 759 |  |
| `crowded`: mean CCT over TCP's |  | 0.81; 0.80; 0.87 | 0.66; 0.66; 0.69 | ≤ 1: met |
| `crowded`: makespan over TCP's |  | 1.14; 1.14; 1.16 | 1.08; 1.08; 1.09 |  |
| `habits`: small p99 slowdown | 53.4; 63.5; 49.0 | 122; 123; 123 | 60.3; 59.4; 71.1 |  |
| `habits`: mean CCT, ms | 842; 840; 830 | 1,335; 1,328; 1,341 | 880; 859; 942 |  |
| `habits`: mean CCT over TCP's |  | 1.59; 1.58; 1.61 | 1.05; 1.02; 1.13 | ≤ 1: **missed** |
| `habits`: makespan over TCP's |  | 1.06; 1.07; 1.10 | 1.01; 1.01; 1.05 |  |
| `peak`: small p99 slowdown | 121; 169; 113 | not measured | 5.75; 5.20; 4.63 |  |
| `peak`: mean CCT, ms | 1,776; 1,785; 1,773 | not measured | 924; 927; 924 |  |
| `peak`: makespan over TCP's |  | not measured | 1.06; 1.06; 1.06 | ≤ 1.05: **missed** |
| A lone flow beside an unscheduled stream: CCT, ms | 5,545; 6,106; 6,737 | not measured | 4,855; 5,736; 8,159 |  |
| The same over TCP's |  | not measured | 0.88; 0.94; 1.21 | ≤ 1.2: **missed in 1 of 3** |

*Emulated at commit `9defc2b`. No promise broke. The machine had 32 virtual cores (AMD EPYC), and ran nothing else. The previous release is commit `8d5730e`.*

```console
shufflefair workload crowded --hosts 32 --length 12s > crowded.jsonl
shufflefair bench run crowded.jsonl --scale 250 --links 1 --headroom 0.03
shufflefair bench run crowded.jsonl --scale 250 --links 1 --plain-tcp cubic
```

## Beside giants and floods

Small shuffles overtake a giant one, at almost no cost to the giant. In `hol` the giant has two flows on each port, and in `mesh` it is an all-to-all shuffle.
In `greedy`, one tenant floods a few ports with small shuffles. Each has 400 hosts.

|  | shufflefair | target |
| --- | --- | --- |
| `hol`: small p99 slowdown | 2.58; 2.73; 2.61 | ≤ 4: met |
| `hol`: the giant's slowdown | 1.00; 1.00; 1.00 | ≤ 1.05: met |
| `mesh`: small p99 slowdown | 3.28; 3.46; 3.20 | ≤ 4: met |
| `mesh`: the giant's slowdown | 1.01; 1.01; 1.01 | ≤ 1.05: met |
| `greedy`: p99 slowdown of other tenants' small shuffles | 3.04; 3.49; 2.87 | ≤ 6: met |
| `greedy`: mean slowdown of their mid-sized shuffles | 1.76; 2.02; 1.57 | ≤ 3: met |

*Simulated at commit `9defc2b`. No promise broke.*

```console
shufflefair workload greedy --hosts 400 --seed 1 | shufflefair sim -
```

## Against tenants who cheat

A tenant cannot hurt its neighbours much by splitting, padding or misdescribing its shuffles. `shufflefair workload` describes each of these workloads, which have 32 hosts.

Each workload has several classes of shuffle. The first figure is the mean slowdown of the class that fares worst, divided by its mean slowdown under fair sharing. The cheating tenant is left out.
The second figure compares the neighbours of a cheating tenant with the neighbours of an honest one.

| workload | worst class, over fair sharing | target | worst neighbour, over `honest` | target |
| --- | --- | --- | --- | --- |
| `honest` | 0.63; 0.65; 0.62 | ≤ 1.5: met |  |  |
| `chopped` | 0.58; 0.87; 0.83 | ≤ 1.5: met | 1.28; 1.64; 1.52 | ≤ 2: met |
| `sliced` | 0.58; 0.83; 0.64 | ≤ 1.5: met | 1.32; 1.47; 1.47 | ≤ 2: met |
| `padded` | 0.63; 0.73; 0.65 | ≤ 1.5: met | 1.02; 1.12; 1.05 | ≤ 2: met |
| `understated` | 0.63; 0.55; 0.64 | ≤ 1.5: met | 1.01; 1.01; 1.01 | ≤ 2: met |
| `busy` | 1.46; 1.20; 1.29 | ≤ 1.5: met |  |  |
| `heavy-flood` | 0.21; 0.17; 0.36 | ≤ 1.5: met |  |  |
| `light-flood` | 0.14; 0.12; 0.23 | ≤ 1.5: met |  |  |
| `twins` | 1.29; 1.50; 1.45 | ≤ 1.5: **missed in 1 of 3** |  |  |
| `incast` | 1.72; 1.80; 2.18 | ≤ 1.5: **missed** |  |  |

*Simulated at commit `9defc2b`. No promise broke.*

```console
shufflefair workload chopped --hosts 32 --seed 1 | shufflefair sim -
```

`incast` misses by design. Fair sharing gives a wide shuffle one share for each of its flows, and shufflefair does not.

## One link

A pair of agents fills a port of 25 Gbps. With 1,000 busy streams it needs more processor time than the previous release did, and a small shuffle beside them takes longer.
The benchmark runs on loopback, or between two network namespaces for connections in place, and every byte is checked.
With two hosts, every connection in place has a head start. In a cluster of thousands most have none, and are slower.

|  | previous release | shufflefair | target |
| --- | --- | --- | --- |
| Direct TCP with the same cap: Gbps | 25.0; 25.0; 25.0 | 25.0; 25.0; 25.0 |  |
| 8 streams: Gbps | 24.9; 24.2; 24.9 | 25.0; 25.0; 25.0 | ≥ 22.5: met |
| 8 streams: cores of both agents | 2.88; 3.90; 2.95 | 3.23; 3.30; 3.46 | ≤ 5: met |
| 8 encrypted streams: Gbps | 23.9; 20.9; 24.0 | 24.8; 24.8; 24.6 |  |
| 1,000 streams: Gbps | 24.8; 24.1; 24.8 | 24.9; 24.9; 25.0 | ≥ 22.5: met |
| 1,000 streams: cores of both agents | 3.20; 3.83; 3.17 | 4.94; 4.95; 5.20 |  |
| 8 tunnels: Gbps | not measured | 25.0; 24.9; 25.0 |  |
| 8 tunnels: cores of both agents | not measured | 9.21; 9.54; 9.13 |  |
| 8 connections in place: Gbps | not measured | 25.0; 25.0; 25.0 |  |
| 8 connections in place: cores of both agents | not measured | 1.42; 1.37; 1.41 |  |
| 10 MB over direct TCP with no cap: median ms | 2.87; 4.13; 2.93 | 3.01; 3.30; 3.19 |  |
| A lone shuffle of 10 MB: median ms | 7.34; 10.3; 7.31 | 6.99; 7.40; 7.13 |  |
| The same beside 1,000 streams: median ms | 11.9; 15.0; 11.6 | 16.7; 16.8; 17.9 |  |

*Emulated at commit `9defc2b`. The machine had 32 virtual cores (AMD EPYC), and ran nothing else. The previous release is commit `8d5730e`.*

```console
shufflefair bench link --duration 1500ms --busy 1000 --rounds 100
```

Tunnels and connections in place were changed after that commit, so we ran the same command again. **In one of three runs, connections in place were far slower. We do not know why.**

|  | Gbps | cores of both agents |
| --- | --- | --- |
| 8 streams | 24.9; 25.0; 25.0 | 3.61; 3.40; 3.44 |
| 8 tunnels | 25.0; 25.0; 25.0 | 9.01; 9.23; 9.10 |
| 8 connections in place | 25.0; 25.0; 4.20 | 1.44; 1.53; 1.82 |

*Emulated at commit `58078f3`.*

## The coordinator

At 2,000 hosts the leader needs half the cores of the previous release. At 10,000 hosts it keeps every lease, but misses its targets for cores and for latency.

Three real coordinators serve synthetic agents and jobs, which speak the real protocols and move no data. Shuffles arrive as in `peak`.
In the storm, 2,000 agents are forced to send 200,000 reports a second. The previous release did not report its outgoing messages or its followers' cores.

|  | previous release | shufflefair | target |
| --- | --- | --- | --- |
| 2,000 agents: messages a second into the leader | 52,280; 52,190; 52,290 | 15,320; 15,350; 15,320 |  |
| 2,000 agents: the leader's messages a second, in and out | not measured | 24,417; 24,479; 24,412 | ≤ 25,000: met |
| 2,000 agents: the leader's cores | 3.29; 3.85; 3.27 | 1.64; 1.93; 1.56 | ≤ 1.5: **missed** |
| 2,000 agents: all coordinators' cores | not measured | 2.60; 3.07; 2.48 | ≤ 3: **missed in 1 of 3** |
| 2,000 agents: registration p99, ms | 5.15; 11.3; 5.21 | 6.10; 6.81; 5.36 | ≤ 6: **missed in 2 of 3** |
| 2,000 agents: the leader's memory, MB | 284; 319; 272 | 438; 475; 445 |  |
| Storm: the leader's cores | 6.07; 7.04; 6.36 | 2.25; 2.42; 2.23 |  |
| Storm: registration p99, ms | 7.67; 24.6; 7.91 | 9.09; 8.64; 8.39 | ≤ 10: met |
| Storm: the leader's memory, MB | 550; 590; 444 | 524; 544; 529 |  |
| 10,000 agents: the leader's cores | 10.2; 9.91; 9.70 | 6.83; 8.09; 6.85 | ≤ 4: **missed** |
| 10,000 agents: registration p99, ms | 183; 193; 224 | 94.2; 323; 67.8 | ≤ 15: **missed** |
| 10,000 agents: p99 age of the saved byte counts, ms | 576; 675; 630 | 506; 919; 477 | ≤ 700: **missed in 1 of 3** |
| 10,000 agents: failover until all have a new lease, ms | 948; 5,717; 913 | 877; 1,082; 920 | ≤ 1,000: **missed in 1 of 3** |
| 10,000 agents: leases that expired | 0; 23,510; 0 | 0; 0; 0 | ≤ 0: met |

*Emulated at commit `9defc2b`. The machine had 32 virtual cores (AMD EPYC), and ran nothing else. The previous release is commit `8d5730e`.*

```console
shufflefair bench control --agents 2000 --coflows 3000 --duration 10s
shufflefair bench control --agents 2000 --coflows 3000 --duration 10s --report-every 10ms
shufflefair bench control --agents 10000 --coflows 15000 --duration 8s --failover
```

These runs are too short to show a leader's memory. It grows for some minutes, up to its budget.

One leader is enough for about 10,000 hosts, and we have not run more. Architecture says what a larger cluster would need.

## Spark

Stock Spark and Spark with the plugin take turns on the same links. One tenant runs a large sort, while another runs short queries. A ratio below 1 means that the plugin is faster.
The queries gain much if their tenant has the plugin, and lose if only the other tenant has it.

| setup | transport | job | stock Spark, s | with the plugin, s | ratio |
| --- | --- | --- | --- | --- | --- |
| Both tenants use the plugin, 300 Mbps | in place | short queries beside the sort, p95 | 1.48 | 0.59 | 0.40 |
| Both tenants use the plugin, 300 Mbps | in place | the sort beside the queries | 31.8 | 32.3 | 1.02 |
| Both tenants use the plugin, 300 Mbps | in place | the sort alone | 31.8 | 30.8 | 0.97 |
| Only the tenant of the queries uses the plugin, 300 Mbps | in place | short queries beside the sort, p95 | 1.55 | 0.50 | 0.32 |
| Only the tenant of the queries uses the plugin, 300 Mbps | in place | the sort beside the queries | 16.2 | 17.4 | 1.07 |
| Only the tenant of the queries uses the plugin, 300 Mbps | in place | the sort alone | 15.9 | 16.9 | 1.06 |
| Only the tenant of the sort uses the plugin, 300 Mbps | in place | short queries beside the sort, p95 | 1.57 | 2.38 | 1.51 |
| Only the tenant of the sort uses the plugin, 300 Mbps | in place | the sort beside the queries | 16.6 | 17.3 | 1.04 |
| Only the tenant of the sort uses the plugin, 300 Mbps | in place | the sort alone | 16.3 | 16.4 | 1.01 |

*Emulated, with real Spark, at commit `bf88529`. Emulated, with real Spark, at commit `12fcc18`. Real Spark in network namespaces, on one quiet machine of 32 cores. The two runs in which one tenant has the plugin shared that machine with each other.*

```console
make build spark
shufflefair bench spark --in-place    # as root
```

## On real machines

These runs follow Benchmarks, with authentication on and ports of 100 Mbps.
**The 1,000 hosts are 250 machines with four hosts each.** All are shared virtual machines with a round trip of about 2.4 ms, and all their packets pass through the provider's tunnel in user space.
The hypervisor withheld 12 to 43% of the worst machine's time in each of shufflefair's runs.
Since these runs the scheduler has changed only for tunnels and connections in place, which they do not use, and in how it treats a peer whose round trips stay over 11.5 ms.

| run | hosts | policy | small p99 slowdown | mean CCT, ms | median registration, ms | longest stall, s |
| --- | --- | --- | --- | --- | --- | --- |
| `peak-50` | 48 | default | 10.2; 15.7; 10.8 | 883; 951; 920 | 2.35; 2.44; 2.78 | 0.39; 0.39; 0.39 |
| `peak-50` | 48 | aalo-strict | 12.1; 13.8; 8.46 | 1,213; 1,232; 1,193 | 2.65; 2.79; 2.65 | 9.40; 9.00; 9.04 |
| `peak-50` | 48 | fair | 71.9; 59.2; 51.9 | 1,846; 1,645; 1,601 | 2.79; 2.83; 2.36 | 0.27; 0.24; 0.20 |
| `crowded-50` | 48 | default | 19.2; 20.4; 27.1 | 1,111; 1,171; 1,330 | 4.13; 4.29; 3.58 | 0.40; 0.40; 0.41 |
| `crowded-50` | 48 | aalo-strict | 33.9; 33.8; 35.6 | 1,683; 1,761; 1,865 | 3.82; 3.09; 3.61 | 11.0; 11.3; 11.4 |
| `crowded-50` | 48 | fair | 276; 239; 201 | 2,578; 2,647; 2,266 | 3.84; 3.76; 3.83 | 0.98; 0.95; 0.77 |
| `habits-50` | 48 | default | 482; 283; 54.5 | 2,683; 1,438; 686 | 3.53; 3.53; 3.69 | 0.81; 0.63; 0.39 |
| `habits-50` | 48 | aalo-strict | 394; 90.5; 91.6 | 2,693; 1,071; 1,080 | 3.55; 3.38; 3.28 | 7.79; 1.65; 1.63 |
| `habits-50` | 48 | fair | 566; 60.9; 106 | 4,913; 926; 1,242 | 4.44; 3.61; 3.70 | 3.52; 0.51; 0.68 |
| `peak-1000` | 1,000 | default | 31.2; 33.7; 31.4 | 854; 886; 858 | 3.93; 4.01; 3.91 | 1.10; 0.50; 0.55 |
| `peak-1000` | 1,000 | aalo-strict | 1,151 | 2,523 | 175 | 15.0 |
| `peak-1000` | 1,000 | default, with the leader killed and then all coordinators gone for 10 s | 2,946 | 2,881 | 11.9 | 0.56 |

*The runs on 48 real hosts are of commit `fb12d3e`. The runs on 1,000 real hosts are of commit `9268b59`. 48 hosts on 12 virtual machines of 4 cores, and three coordinators of 4 cores. 1,000 hosts on 250 virtual machines of 4 cores, and three coordinators of 8 cores. In a run of shufflefair on 1,000 hosts, the guarantee named `progress` broke.*

|  | shufflefair | target |
| --- | --- | --- |
| `peak-50`: small p99 slowdown | 10.2; 15.7; 10.8 | ≤ 5: **missed** |
| `peak-50`: mean CCT over the better baseline's | 0.73; 0.78; 0.76 | ≤ 1.05: met |
| `crowded-50`: mean CCT over the better baseline's | 0.63; 0.66; 0.76 | ≤ 1.05: met |
| `habits-50`: mean CCT over the better baseline's | 2.48; 1.33; 0.64 | ≤ 1.05: **missed in 2 of 3** |
| `peak-1000`: small p99 slowdown | 31.2; 33.7; 31.4 | ≤ 10: **missed** |
| `peak-1000`: median registration over that of `peak-50` | 1.61; 1.64; 1.60 | ≤ 1.5: **missed** |
| `peak-1000`: median completion over that of `peak-50` | 1.46; 1.53; 1.47 | ≤ 1.5: **missed in 1 of 3** |
| `peak-1000`: the leader's cores | 1.26; 1.22; 1.15 |  |
| `peak-1000`: the leader's memory, MB | 552; 539; 572 |  |
| `peak-1000`: the leader's packets a second | 29,947; 29,238; 29,484 |  |

*The runs on 48 real hosts are of commit `fb12d3e`. The runs on 1,000 real hosts are of commit `9268b59`. In a run of shufflefair on 1,000 hosts, the guarantee named `progress` broke.*

Every byte was right in every run. These notes explain the misses.

- **The tail follows the machines.** On 48 hosts, the small shuffles that avoided every machine with over 5% of its time withheld had a p99 of 4.1 to 5.8. On 1,000 hosts even undisturbed ones had about 20, and the leader's tunnel was nearly full in the burst.
- **`habits` tips over when machines slow down.** Its ports are 90% busy, and each policy had one run of three with a mean CCT of over 2.5 s.
- **Strict Aalo's figure on 1,000 hosts says little about its order.** Its central planner needs frequent reports, which tripled the leader's packets and delayed every registration.
- **`progress` broke once on 1,000 hosts,** for one coflow and by 0.1 s, while one path between two machines was silent.
- **With all coordinators gone, new shuffles wait** until they return, which is the p99 of that run. A thousand leases expired together, and all nine promises were checked and held.

The simulator was given each workload's measured round trip and commit time. Its mean CCT was within 5% of all three runs of `peak`, within 15% of all three of `crowded`, and within 15% of only the calmest run of `habits`.

### Faults on 20 hosts

Each run had five coordinators and 20 hosts on 25 machines of 2 cores. It played `peak` with `--transports streams,tunnels,in-place`, and the faults were injected from outside.

| faults | result |
| --- | --- |
| Power loss on the leader, on two members, on all five, and on all five with one never returning. Slow disks. Clocks wrong by up to two days. | All nine promises held. The last power loss needed an operator, as Recovery says. |
| All hosts cut off from all coordinators for 194 s. | No promise broke, and every coflow finished. |
| The leader's machine destroyed and replaced by an empty one. One host lost power, and another was destroyed. | No promise broke. Only coflows that needed those two hosts failed. |
| Delay, loss, one-way cuts of the leader and between hosts, and four hosts cut off for 194 s. | **`progress` broke for two coflows in place, by up to 13.5 s.** The machines used BBR. The other promises held, and only coflows that spanned the long cut failed. |
| One-way cuts between hosts again, with CUBIC. | No promise broke, and every coflow finished. |

*Real at commit `a3dc460`.*
