# What true answers cost

2027-01-09

`70aa5d5f` against `ce0aa444`, in turn, three runs each, emulated on one machine with 32 cores. The second old run lost processor time to other guests.
The new commit still had the log's second sync, which was [undone afterwards](../bugs/log/damage-after-a-power-cut-passed-for-a-torn-write.md).

The workload is `workload peak --hosts 16 --length 3s`, with only 41 coflows, 26 of them small. It ran as `bench run --scale 250`.
In place adds `--links 1 --headroom 0.03 --transports in-place --congestion cubic`, and the outage `--faults kill-coordinators@1s+2s`.

| ms | old | new |
| --- | --- | --- |
| streams: mean CCT | 819; 967; 834 | 846; 839; 828 |
| streams: small coflows' mean | 29.0; 85.6; 29.3 | 31.2; 32.6; 31.1 |
| streams: median registration | 0.70; 1.27; 0.69 | 1.12; 1.17; 1.31 |
| in place: mean CCT | 882; 874; 875 | 879; 879; 877 |
| in place: small coflows' mean | 38.6; 39.9; 38.8 | 44.6; 43.8; 42.4 |
| outage: small coflows' mean until complete | 1,445; 1,395; 1,429 | 1,465; 1,436; 1,393 |
| outage: the same until delivered | 28.4; 35.8; 29.2 | 1,465; 1,436; 1,393 |
| outage: p99 of a small transfer's excess | 12.7; 92.8; 5.9 | 1,836; 1,797; 1,808 |

The last row is probably a retry that waits for a leader (C160). The three runs together took 117; 134; 115 s of processor time before, and 145; 136; 137 s after, which we did not trace.
One link, and the figures in the manual, were not measured again.

## With fences, and successes that wait for their sync

The same runs, `70aa5d5f` against `0e1a13e3`. The first new run waited 5.9 s for processors, and the others under 1 s.

| ms | old | new |
| --- | --- | --- |
| streams: mean CCT | 818; 819; 818 | 829; 822; 817 |
| streams: small coflows' mean | 29.6; 29.7; 30.5 | 31.4; 30.8; 32.2 |
| streams: median registration | 0.65; 0.78; 0.71 | 1.25; 1.16; 1.35 |
| in place: mean CCT | 877; 883; 891 | 887; 872; 880 |
| in place: small coflows' mean | 40.4; 39.9; 40.3 | 45.4; 43.7; 43.5 |
| outage: small coflows' mean until complete | 1,292; 1,320; 1,469 | 1,400; 1,404; 1,462 |
| outage: the same until delivered | 28.2; 28.4; 28.7 | 1,400; 1,404; 1,462 |
| outage: p99 of a small transfer's excess | 6.0; 10.0; 9.9 | 201; 7.4; 28.4 |
| processor time of all three, in s | 115; 121; 122 | 168; 140; 146 |

The wait of 1.8 s in an outage has gone. The processor time is still not traced.

## With the kernel's minimum, and one link

The same runs, `70aa5d5f` against `9bff9f19`, and `bench link --duration 700ms --busy 100 --rounds 50 --idle 0`.
In that commit payload still [waited for a sync](../decisions/what-a-delivery-waits-for.md#undone), so the rows of streams and tunnels probably overstate today's cost.

| | old | new |
| --- | --- | --- |
| streams: mean CCT, ms | 837; 823; 823 | 849; 818; 830 |
| streams: small coflows' mean, ms | 29.9; 29.5; 29.4 | 36.3; 35.3; 34.1 |
| streams: agents' cores | 1.0; 0.9; 0.9 | 1.8; 1.7; 1.7 |
| in place: mean CCT, ms | 886; 883; 890 | 882; 883; 883 |
| in place: small coflows' mean, ms | 40.3; 38.2; 41.7 | 45.1; 46.3; 44.4 |
| in place: agents' cores | 1.0; 0.9; 1.0 | 1.2; 1.1; 1.1 |
| outage: small coflows' mean until delivered, ms | 29.1; 28.8; 28.0 | 1,497; 1,356; 1,387 |
| one link: 8 streams, Gbps | 25.0; 25.0; 25.0 | 25.0; 25.0; 25.0 |
| the same, encrypted | 25.0; 25.0; 25.0 | 22.5; 24.8; 24.9 |
| a lone coflow of 10 MB, median ms | 6.7; 6.5; 6.8 | 9.6; 8.9; 7.9 |
| 8 tunnels fetching, Gbps | 22.1; 22.1; 20.8 | 16.8; 18.1; 18.5 |
| a lone fetch of 50 KB through a tunnel, ms | 1.46; 1.37; 1.33 | 2.90; 2.15; 2.01 |
| processor time of all runs, s | 455; 441; 443 | 517; 509; 488 |

## The manual's workloads

`70aa5d5f` against `2c4800b1`, in turn, by `measure run 'emulated/(shaped-(peak|crowded|habits)|busy-crowded)/(in-place|default)'`.
A star marks a run that lost at least 5% of its time to the hypervisor.

| | old small p99 | new small p99 | old mean CCT, ms | new mean CCT, ms |
| --- | --- | --- | --- | --- |
| `peak`, streams | 149; 88\*; 72 | 54; 9.7; 10.5 | 1,054; 1,365; 946 | 911; 881; 886 |
| `peak`, in place | 317\*; 156; 122 | 48\*; 470\*; 19 | 1,493; 1,009; 1,012 | 956; 1,952; 911 |
| `crowded`, streams | 40\*; 17\*; 11 | 111\*; 61\*; 43 | 900; 605; 560 | 892; 645; 608 |
| `crowded`, in place | 6,252\*; 455\*; 161\* | 78; 140\*; 90 | 17,180; 1,483; 845 | 728; 860; 765 |
| the same on busy cores, streams | 120\*; 27; 19 | 79; 81; 92 | 850; 596; 589 | 645; 606; 628 |
| the same on busy cores, in place | 108; 560; 133 | 161; 161; 232 | 770; 1,041; 752 | 859; 883; 1,014 |
| `habits`, streams | 49\*; 34; 32 | 33; 80\*; 35 | 766; 525; 518 | 544; 1,275; 546 |
| `habits`, in place | 49; 105; 42 | 47\*; 68\*; 43\* | 695; 1,437; 655 | 787; 939; 682 |

**The short workload above had hidden a cost: on busy ports, small coflows' tail by streams is about four times as long.** We did not trace it.
The simulator does not show it: all its 108 runs were repeated, and `crowded` still has a p99 of 5.31. So it lies in what the simulator leaves out, such as disks and processors.
Three of the old commit's runs broke `progress` or `port_capacity`, and none of the new one's. Processor time rose by 5.5%.
The manual's figures for racks, one link, the coordinator and Spark were not measured again, and name their commits.
