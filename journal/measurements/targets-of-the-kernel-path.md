# The targets of the kernel's path

2027-01-08

Status: current

All figures are emulated, on 32 virtual cores (AMD EPYC), by `go run ./tools/measure run`. A cell lists every run. The runs of `558c7803` had Linux 6.18.

## The targets

These runs had Linux 6.18, and follow [the change to how segments are held](../decisions/what-a-slow-port-wastes.md).

| | target | figure | commit | verdict, and the cause of a miss |
| --- | --- | --- | --- | --- |
| busy cores: `crowded`'s mean CCT over plain TCP's | ≤ 0.7 | 0.71; 0.73; 0.68 | `573cb85e` | **Missed twice,** by as much as on idle cores. It was 3.6, mostly because of [the benchmark's one process](../decisions/a-process-for-each-host.md). |
| `peak` on 50 hosts: small p99 | ≤ 3.5 | 148; 14.9; 99.6 | `573cb85e` | **Missed, and worse** than the 17.9, 16.6 and 27.7 of `558c7803`, which were mostly claims and endings. The rise is not traced. The first run broke `port_capacity`. |
| its makespan over plain TCP's | ≤ 1.02 | 1.10; 1.09; 1.10 | `573cb85e` | **Missed.** Streams have 1.07. Headroom explains 0.03. The rest was not traced. |

## One link

`5a06c6cd` (old) and `6a4e5b4f` (new) took turns on a quiet machine with Linux 6.18, by `bench link --duration 1500ms`. **The machine's time ran out during the third new run,** so that code has two.
The old code ran only the rows that have figures, with 25 rounds against the new code's 100. Rows marked * had 10 rounds, by `--case` with `--capacity 100Gbps` or `--busy-cores` as needed.
Only tunnels were changed for these targets. [The attempts and their profiles](../decisions/what-one-link-costs.md) give the causes.

| | target | old | new | verdict, and the cause of a miss |
| --- | --- | --- | --- | --- |
| 8 bulk connections in place, Gbps | ≥ 24 | 25.0; 25.0; 25.0 | 25.0; 25.0 | Met. |
| 2,000 fetching | ≥ 24 | 24.5; 24.5; 24.2 | 24.3; 24.4 | Met. |
| 2,000 bulk | ≥ 24 | | 24.3; 24.4 | Met. |
| 8 beside 2,000 idle * | ≥ 24 | | 24.7; 24.7 | Met. |
| both agents' cores, 8 connections | ≤ 1.2 | 0.81; 1.02; 1.03 | 1.05; 1.07 | Met. |
| the same with 2,000 fetching | ≤ 1.2 | 1.51; 1.64; 1.70 | 1.75; 1.60 | **Missed.** Three tenths are the call after a grant, in which TCP itself sends. |
| another tenant's 10 MB beside those, median ms | ≤ 6 | 5.79; 5.65; 7.73 | 6.40; 5.35 | **Missed in two runs of five.** Beside 8 it takes 3.4 to 4.0. The difference was not traced. |
| one fetching connection, over plain TCP | ≥ 0.85 | 0.65; 0.58; 0.61 | 0.66; 0.66 | **Missed.** Plain TCP has no cap and reaches 31 to 34 Gbps, so a full port would be 0.74 to 0.80. The rest is holds, and the gaps between fetches. |
| a lone fetch of 50 KB, over plain TCP | ≤ 1.5 | 2.43; 3.08; 2.46 | 1.41; 1.17 | **Met only in these two runs,** and no change aimed at it. Its signals double its packets. A run of 200 rounds an hour before gave 1.6. |
| 100 Gbps with 8; with 200 * | ≥ 0.95 of plain TCP's best | | 100.0, 99.9; 99.9, 99.9 | Met as far as the cap allows: the port is full. Plain TCP has over 200 with no cap. |
| busy cores: 8 bulk; 2,000 fetching * | ≥ 24 | | 24.8, 24.2; 24.3, 24.3 | **Met narrowly.** Single runs an hour before gave 23.9 and 24.0, and **21.4 with 8 fetching.** The 10 MB beside 2,000 take 14 to 16 ms. |
| 8 bulk tunnels, both agents' cores | ≤ 4 | 9.14; 9.46; 9.20 | 8.35; 8.30 | **Missed.** Four copies and TCP take 4.5, Go's scheduler 1.6, and the program's BBR 1.5. |
| 2,000 fetching tunnels, Gbps | ≥ 20 | 21.5; 16.0; 16.0 | 15.2; 17.7 | **Missed in most runs.** In bulk the new code had 16.0 and 20.0. The spread was not traced. |
| one fetching tunnel: Gbps on cores | | 6.3 on 2.9; 5.8 on 2.9; 5.9 on 2.9 | 5.1 on 1.7; 5.5 on 1.7 | Gathering costs it a tenth of its speed, and saves two fifths of the cores. |
| a lone stream of 10 MB, median ms | ≤ 5.5 | 6.80; 7.40; 7.11 | 6.49; 7.13 | **Missed.** Registering, direct TCP and the commit take 5.5. The opening and the first credit add over 1. |
| the same beside 1,000 streams | ≤ 8 | 11.2; 12.4; 12.0 | 12.1; 12.4 | **Missed.** Its first megabyte is slow, probably because its round trips wait behind the link's bulk frames. |

No port in place carried more than 103.3% in 100 ms in the cases whose peak was printed.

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
One run of an experimental build, with 32 hosts on 8 cores, did break it. There a coflow *failed* with no injected fault, for one byte that its program had not read. The benchmark closes a connection whose release fails, which [was the cause](../decisions/a-process-for-each-host.md).
