# Against release 0.2.0

2027-01-08

The manual's figures were of commits that are not on main, so all were measured again or removed. [The old ones](release-0.2.0.md) are kept.

## In turn, emulated

`e726fda` and `0a975b3f` took turns on a fresh virtual machine with 32 cores (AMD EPYC). Both played `crowded --hosts 32 --length 12s` by streams, with `--scale 250 --links 1 --headroom 0.03`. Every run is listed.

| | `e726fda` | `0a975b3f` | plain CUBIC |
| --- | --- | --- | --- |
| mean CCT, ms | 745; 749; 748 | 636; 629; 585 | 1,029; 1,025; 1,025 |
| small p50 slowdown | 4.97; 5.00; 4.82 | **6.88; 7.42; 5.42** | 35.5; 37.5; 37.0 |
| small p99 slowdown | 10.5; 10.5; 9.43 | **69.6; 51.3; 16.8** | 282; 325; 318 |
| makespan, s | 15.4; 15.4; 15.3 | 15.5; 15.4; 15.3 | 14.1; 14.1; 14.2 |
| the agents' cores | 10.9; 11.1; 10.7 | **14.6; 15.4; 13.4** | |
| processor time lost to the hypervisor, % | 0.1; 0.2; 0.1 | 4.0; 3.9; 0.9 | 0; 0; 0.1 |

The mean fell by a sixth. **The tail grew, and the agents take a third more cores.** The two worst runs lost 4% of their time to the hypervisor, but the third is worse than the release too.
The simulator has no processors, and shows no such loss (5.31 with seed 1 of the whole workload).

**The tail comes from the agents' real-time priority,** which `bench run` sets as root. `e726fda` and `676781b4` took turns on the same workload, and the second also ran with `--priority=false`:

| | `e726fda` | real time | `--priority=false` | the same, in place |
| --- | --- | --- | --- | --- |
| small p99 slowdown | 14.4; 9.85; 11.0 | 58.7; 15.1; 153 | 16.0; 9.28; 10.0 | 169; 166; 122 |
| mean CCT, ms | 795; 747; 746 | 595; 577; 647 | 652; 558; 575 | 1,634; 1,546; 1,507 |

The first round waited longest for the hypervisor. Probably 32 such agents keep the process that plays the jobs from its cores; that was not traced. The priority does not explain the loss in place.

The release was not run on the other workloads. Against its published figures, from another day, `habits` by streams fell from 859-942 ms to 547-562, while plain TCP's fell from 830-842 to 752-764.
The small p99 of `peak` on 50 hosts rose from 4.6-5.8 to 7.6-8.3.

## What went wrong in these runs

[The figures of release 0.3.0](release-0.3.0.md) have since replaced theirs in the manual.

- In place, `port_capacity` broke in all three runs of `peak` and in one of `crowded`. `6814eeb3` has since changed how the audit dates those bytes.
- In place, `progress` broke in two runs of `habits`, whose longest stalls were 1.5 and 1.3 s.
- With busy cores, streams broke `progress` in two runs, with stalls of 1.9 and 3.6 s. The audit marked both as void, too. The remaining run had a mean of 830 ms, a quarter of theirs.
- With busy cores, each run in place reported an error in sending a flow. Only its first 60 characters were kept. No coflow was left unfinished.
- `bench link` was stopped three times after 75 to 81 s, when the time for these runs had run out, and gave no figures. It needs 115 s.

## Later runs, emulated

These are of `569e2d2a`, on another such machine, once each and in place. They ran beside those of the link, the coordinator and racks that the manual shows.

| | mean CCT, ms | small p99 | makespan, s | promises |
| --- | --- | --- | --- | --- |
| `peak` on 50 hosts | 1,761 | 108 | 68.3 | all held |
| `crowded` with `--headroom 0.08` | 1,424 | 94.7 | 19.1 | all held |
| `crowded` with busy cores | 3,963 | 1,809 | 16.5 | all held |

The last had an error in sending again, and this time its text was kept: the process that plays the jobs had too many open files.

Against the release's published figures, which were not measured in turn:

- The leader of 2,000 agents takes 1.7 to 2.0 cores, against 1.6 to 1.9. With 10,000 it takes 7.8 to 8.0, against 6.8 to 8.1.
- `peak` on 100 hosts has a small p99 of 5.0 in one run, against 2.9 to 3.8. Its agents take 7.6 cores, against 5.0 to 5.7.
- 8 streams at 25 Gbps take 4.2 to 4.6 cores, against 3.2 to 3.5.

Spark was not measured.
