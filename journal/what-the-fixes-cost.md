# What the fixes cost

*2027-01-05.* All figures are emulated, on one otherwise idle virtual machine with 32 cores. Commits `089a240` and `edc05cc` ran in turn, three times each.
The second has the first batch of fixes, but also the rest of release 0.2.0, which is why the leader takes fewer messages. Each bug's entry names its other costs.

```text
shufflefair workload peak --hosts 100 --seed 1 > peak.jsonl
shufflefair bench run peak.jsonl --scale 250
shufflefair bench link --busy 0 --connections 0 --duration 2s
shufflefair bench control --agents 2000 --coflows 3000 --duration 12s
```

| | `089a240` | `edc05cc` |
| --- | --- | --- |
| `peak`: small p99 slowdown | 5.57; 4.50; 5.00 | 6.36; 4.79; 3.39 |
| `peak`: mean CCT, ms | 744; 743; 754 | 772; 747; 737 |
| One link: Gbps of streams, of tunnels and in place | 24.9 to 25.0 | 24.9 to 25.0 |
| Streams: the sending agent's cores | 2.03; 1.70; 1.88 | 1.71; 1.68; 1.84 |
| Tunnels: the sending agent's cores | 5.65; 5.41; 5.43 | 5.15; 5.35; 5.32 |
| In place: the sending agent's cores | 1.35; 1.33; 1.36 | 1.08; 1.16; 1.12 |
| A lone coflow of 10 MB: median, ms | 7.91; 7.62; 8.08 | 7.58; 7.95; 7.87 |
| 2,000 agents: messages a second into the leader | 23,157; 23,085; 23,114 | 15,612; 15,629; 15,610 |
| 2,000 agents: the leader's cores | 2.35; 2.50; 2.49 | 1.68; 1.91; 1.81 |
| 2,000 agents: registration p99, ms | 5.58; 5.47; 5.00 | 5.87; 7.23; 6.35 |

Only a registration's p99 is clearly worse, by about 0.9 ms. `peak` varies more between runs than between the commits, and follows how long the machine waited for its host's processors.
No promise broke and no lease expired in any run.

**Not measured:** the time to open a tunnel, which now waits for a write to the agent's disk; Spark; and what the new tracepoints add to other programs' reads on hosts that schedule in place.
