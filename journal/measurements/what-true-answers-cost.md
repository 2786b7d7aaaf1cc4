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
