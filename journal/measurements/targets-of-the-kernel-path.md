# The targets of the kernel's path

2027-01-08

Status: current

All figures are emulated, on 32 virtual cores (AMD EPYC), by `go run ./tools/measure run`. A cell lists every run. The runs of `558c7803` had Linux 6.18.

## The targets

Only the last two rows date from after [signals were charged their own length](../decisions/signals-charged-as-data.md). Rows marked † are from [the design's first runs](../decisions/in-band.md#measured), some on fewer cores.

| | target | figure | commit | verdict, and the cause of a miss |
| --- | --- | --- | --- | --- |
| 8 bulk connections, Gbps | ≥ 24 | 25.0; 25.0; 25.0 | `569e2d2a` | Met. |
| 2,000 fetching | ≥ 24 | 24.2; 24.3; 24.2 | `569e2d2a` | Met. |
| 2,000 bulk; 8 beside 2,000 idle | ≥ 24 | 22.8 to 24.3; 23.8 to 24.6 | † | **Missed in some runs,** on a machine that was short of cores. |
| both agents' cores, 8 connections | ≤ 1.2 | 1.05; 0.89; 1.04 | `569e2d2a` | Met. |
| the same with 2,000 | ≤ 1.2 | 1.72; 1.65; 1.77 | `569e2d2a` | **Missed.** Signals cost about 0.3 cores more than the prototype's header field. The rest was not traced. |
| another tenant's 10 MB beside 2,000, median ms | ≤ 6 | 5.29; 5.48; 6.48 | `569e2d2a` | **Missed once.** Plain TCP was slower in that run too. |
| one fetching connection, over plain TCP | ≥ 0.85 | 0.64; 0.69; 0.73 | `569e2d2a` | **Missed.** Plain TCP has no cap, and reaches 28 to 32 Gbps. Of the port's 25 the figure is 0.80 to 0.87. |
| a lone fetch of 50 KB, over plain TCP | ≤ 1.5 | 2.19; 1.98; 0.81 | `569e2d2a` | **Missed twice.** It takes 0.14 to 0.16 ms, and plain TCP 0.07 to 0.18. Not traced. |
| 100 Gbps with 8 connections, Gbps | ≥ 0.95 of plain TCP's best | 52 to 57, against 63 to 91 | † | **Missed.** TCP waited for its window. Another machine gave 99.1. |
| the same with 200 | the same | 92 to 98 | † | Met against that 91. |
| busy cores: one link, Gbps | ≥ 24 | 20.6 to 24.5 in one run; two were stopped | † | **Missed.** Not traced. |
| busy cores: `crowded`'s mean CCT over plain TCP's | ≤ 0.7 | 3.64; 3.17; 3.80 | `0a975b3f` | **Missed.** The one process that plays all jobs [gets 3 cores and needs 5](../decisions/what-a-claim-costs.md#where-that-leaves-it). |
| `peak` on 50 hosts: small p99 | ≤ 3.5 | 17.9; 16.6; 27.7 | `558c7803` | **Missed.** It was 81, and streams have 8. A small coflow's ending alone takes 6 ms, and TCP takes a held segment for congestion. Their shares were not measured. |
| its makespan over plain TCP's | ≤ 1.02 | 1.11; 1.10; 1.11 | `558c7803` | **Missed.** It was 1.21, and streams have 1.07. Headroom explains 0.03. The rest was not traced. |

## Before and after the mend of signals

`974da5bf` and `558c7803` took turns on one machine. Other changes lie between them too.

| | mean CCT, ms | small p99 | makespan, s | stolen processor time, % |
| --- | --- | --- | --- | --- |
| `crowded` in place, `974da5bf` | 1,415; 1,346; 1,979 | 130; 91.7; 798 | 18.6; 18.6; 18.2 | 2.1; 0.2; 2.5 |
| `crowded` in place, `558c7803` | 795; 808; 1,917 | 63.9; 63.8; 1,002 | 15.9; 15.9; 17.0 | 0.4; 0.1; 7.3 |
| `crowded`, plain TCP | 1,030; 1,038; 1,015 | 277; 273; 324 | 14.1; 14.1; 14.1 | 0 |
| `habits` in place, `558c7803` | 819; 786; 1,247 | 71.6; 73.9; 110 | 13.0; 12.9; 13.5 | 1.4; 0.2; 1.9 |
| `habits`, plain TCP | 763; 745; 757 | 48.6; 44.4; 48.2 | 12.4; 12.6; 12.6 | 0 |
| `peak` in place, `558c7803` | 944; 947; 974 | 17.9; 16.6; 27.7 | 62.4; 62.4; 62.9 | 0.1; 0; 0.2 |
| `peak`, plain TCP | 1,778; 1,786; 1,777 | 105; 115; 117 | 56.3; 56.5; 56.6 | 0 |

The median on `crowded` fell by 43%, but the ranges overlap. In the third round both commits ran out of the 20,000 open files there.
The cores waited for their host for 1 to 44% of each round's time. The rule, set beforehand, was to distrust a round only above half, so all count.

**`progress` broke in the second run of `habits`,** with a standstill of 1.25 s, no fault and a quiet machine. The others had 0.85 and 0.91 s. It was not traced.
`crowded` misses its own target of 0.5 of plain TCP's mean, and `habits` its 0.7. Streams [miss those too](targets-for-racks-and-the-order.md), by less.

## Runs that were distrusted

An earlier machine lost 19 to 46% of its processor time to its host, and its cores waited five to eight times each round's length in all. So the runs above repeat these, which are not in `docs/results`.

| mean CCT, ms | in place, `974da5bf` | in place, `a8b12b5c` | plain TCP |
| --- | --- | --- | --- |
| `crowded` | 7,156; 19,460; 9,448 | 8,579; 11,460; 3,783 | 2,418; 1,473; 1,216 |
| `habits` | | 5 unfinished; 21,870; 9,691 | 1,554; 957; 931 |
| `crowded`, busy cores | | stopped after 70 s | |

They do show that a lack of cores costs this path far more than plain TCP. All nine runs in place that ended ran out of open files, and `progress` broke in eight.
**`complete_after_ack` broke in the first run of `habits`.** Only the verdict was kept, so we do not know whether the product or the benchmark's record was wrong.

On that machine `TestAShaperChargesASignalOnlyItsOwnLength` passed at `a8b12b5c`. Copied into `974da5bf` it failed, with 3,201,182 bytes charged for 2,460,220.

## Racks and busy cores

These rounds ran at `c27a6e29` on a third machine. Only the second is trusted, and is in `docs/results`. There was no time to repeat the others.

| the cores' wait over the round's length | `racks` in place: mean CCT, ms; small p99 | plain TCP | `crowded` in place on busy cores |
| --- | --- | --- | --- |
| 11 | stopped after 70 s | stopped after 50 s | |
| 0.04 | 265; 17.9 | 428; 60.8 | |
| 1.2 | 298; 35.1 | 433; 59.4 | 4,194; 2,189, and out of open files |

So `racks` fell from 1.13 of plain TCP's mean to 0.62, and just misses its target of 0.6. Nothing suggests that the mend helps on busy cores.

Three later runs of `5349e0db` on busy cores, on Linux 7.3, confirm that: means of 3,647, 3,537 and 3,610 ms, against plain TCP's 1,026 to 1,041. Each ran out of open files, and none broke `complete_after_ack`.
One run of an experimental build, with 32 hosts on 8 cores, did break it. There a coflow *failed* with no injected fault, for one byte that its program had not read. The benchmark closes a connection whose release fails, which would explain that. It was not confirmed.
