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

## The second batch

`1262573` has all of the first batch. It ran in turn with `46c210f`, three times each, on the same kind of machine. `bench link` ran against the slightly earlier `665bab4`.
The last three rows are of `bench control --agents 2000 --coflows 0 --wide 3000 --duration 12s`.

| | `1262573` | second batch |
| --- | --- | --- |
| `peak`: small p99 slowdown | 4.20; 3.58; 4.12 | 5.04; 4.49; 6.14 |
| `peak`: mean CCT, ms | 746; 738; 746 | 745; 741; 753 |
| One link: Gbps of streams and of tunnels | 25.0 | 24.9 to 25.0 |
| One link: Gbps in place | 25.0 | 24.8 |
| In place: the sending agent's cores | 1.14; 1.09; 1.09 | 1.19; 1.22; 1.21 |
| In place: the receiving agent's cores | 0.42; 0.41; 0.40 | 0.64; 0.64; 0.64 |
| A lone coflow of 10 MB: median, ms | 7.26; 7.75; 7.36 | 8.23; 7.57; 7.39 |
| 2,000 agents: the leader's cores | 1.87; 1.78; 1.75 | 1.82; 2.01; 2.10 |
| 2,000 agents: the leader's MB | 491; 538; 522 | 598; 591; 662 |
| 2,000 agents: registration p99, ms | 6.54; 5.87; 6.88 | 6.88; 6.74; 6.81 |
| 2,000 agents: p99 age of saved counts, ms | 496; 482; 491 | 506; 458; 501 |
| Wide coflows: the leader's cores | 1.28; 1.14; 1.05 | 1.45; 1.29; 1.34 |
| Wide coflows: the leader's MB | 850; 931; 961 | 951; 948; 969 |
| Wide coflows: p99 age of saved counts, ms | 449; 482; 449 | 454; 454; 472 |

Small coflows' p99 in `peak` is about a fifth worse. Those runs also waited two or three times as long for their host's processors, so not all of that need be the fixes'. No lease expired in any run.
In the first run of the second batch the machine was short of processors for much of the time, and encrypted streams reached 17 Gbps; in the other two they reached 24.8, as before.

**Not measured:** a failover at 2,000 agents on quiet cores (on five crowded ones, 25 leases expired); the leader's memory over minutes at that size; Spark; and connections in place in a large cluster, whose hosts have few head starts or none.
With none, one connection reached 2.6 of 10 Gbps in a single run.

## The third batch

`a4e0ee0` has all of the second batch. It ran in turn with `ef35ca6`, three times each, on the same kind of machine. `bench control` had the flag `--failover` too.

| | `a4e0ee0` | third batch |
| --- | --- | --- |
| `peak`: small p99 slowdown | 6.53; 4.33; 7.48 | 4.70; 4.19; 8.44 |
| `peak`: mean CCT, ms | 767; 743; 776 | 748; 742; 792 |
| 2,000 agents: the leader's cores | 2.39; 2.11; 2.20 | 2.17; 1.93; 1.90 |
| 2,000 agents: the leader's MB | 697; 619; 627 | 623; 632; 635 |
| 2,000 agents: registration p99, ms | 14.6; 8.31; 8.06 | 7.67; 6.67; 6.81 |
| 2,000 agents: p99 age of saved counts, ms | 472; 463; 491 | 491; 486; 482 |
| 2,000 agents: from the leader's death to the last new lease, ms | 489; 505; 498 | 446; 459; 474 |

Nothing is clearly worse, and no lease expired in any run. `peak` again follows how long the machine waited for its host's processors, which was longest in each commit's third run.

The later `8a063db` adds the turns of [X93](../bugs/security/a-tenants-calls-deposed-a-leader.md), and ran against `a4e0ee0` in the same way.

| | `a4e0ee0` | `8a063db` |
| --- | --- | --- |
| 2,000 agents: registration p99, ms | 7.75; 6.67; 13.1 | 7.23; 6.54; 7.30 |
| 2,000 agents: the leader's cores | 2.35; 2.02; 2.31 | 2.24; 2.04; 2.03 |
| One link: Gbps of streams, of tunnels and in place | 24.7 to 25.0 | 24.8 to 25.0 |
| A lone coflow of 10 MB: median, ms | 8.17; 7.83; 8.36 | 7.53; 8.30; 7.41 |

**Not measured here:** Spark, and a burst of registrations on many connections. On crowded cores, X93's turns made 1,000 of those at once a fifth slower.

## The fourth batch

`eb3c911` speaks protocol 11. It ran in turn with `7340e75`, three times each. The machine was short of processors in all runs but the first, so the first row matters to all the others.

| | `7340e75` | `eb3c911` |
| --- | --- | --- |
| Seconds spent waiting for the host's processors | 33; 197; 106 | 421; 158; 329 |
| `peak`: small p99 slowdown | 7.17; 31.0; 26.0 | 256; 25.0; 59.3 |
| `peak`: mean CCT, ms | 766; 930; 949 | 1,477; 933; 1,198 |
| 2,000 agents: the leader's cores | 2.37; 2.88; 3.07 | 2.05; 3.21; 3.33 |
| 2,000 agents: the leader's MB | 671; 642; 590 | 627; 623; 625 |
| 2,000 agents: registration p99, ms | 8.31; 10.2; 14.9 | 7.98; 17.0; 12.2 |
| 2,000 agents: p99 age of saved counts, ms | 463; 486; 477 | 463; 463; 472 |
| 2,000 agents: from the leader's death to the last new lease, ms | 463; 555; 567 | 452; 608; 582 |
| One link: Gbps of streams | 25.0; 23.8; 23.3 | 25.0; 24.0; 24.0 |
| One link: Gbps of tunnels | 25.0; 17.7; 19.9 | 21.5; 21.7; 20.9 |

No lease expired. In the run that waited longest, a coflow of `peak` stood still for 2 s, which breaks the promise of progress.
Those runs could not tell the fixes' cost from the machine's, so `peak` ran four more times, with the later `90adabc`:

| | `7340e75` | `90adabc` |
| --- | --- | --- |
| Seconds spent waiting for the host's processors | 238; 288; 271; 42 | 213; 256; 42; 42 |
| Small p99 slowdown | 12.0; 7.23; 22.9; 9.87 | 37.3; 11.2; 3.91; 7.16 |
| Mean CCT, ms | 808; 759; 919; 767 | 1,119; 823; 740; 763 |

On a quiet machine the batch is no slower. On a crowded one it had the worst runs both times, and these few runs cannot say whether that is chance.

## The last batch

`b18ba7c` ran in turn with `4c9cd5a`, three times each. The machine was very short of processors in all runs, so `peak` shows the machine more than the code.

| | `4c9cd5a` | `b18ba7c` |
| --- | --- | --- |
| Seconds spent waiting for the host's processors | 889; 817; 411 | 913; 477; 386 |
| `peak`: small p99 slowdown | 393; 80.5; 64.4 | 104; 60.6; 24.3 |
| `peak`: mean CCT, ms | 2,136; 1,681; 1,167 | 2,116; 1,365; 933 |
| One link: Gbps of tunnels | 25.0; 19.5; 24.5 | 18.2; 23.6; 24.0 |
| One link: Gbps in place | 24.7; 24.6; 24.8 | 24.7; 24.2; 24.7 |
| 2,000 agents: the leader's cores | -; 2.68; 2.27 | 1.95; 1.87; 2.36 |
| 2,000 agents: registration p99, ms | -; 112; 10.7 | 8.39; 8.06; 10.8 |
| 2,000 agents: p99 age of saved counts, ms | -; 496; 472 | 449; 486; 463 |

Nothing is clearly worse, and no lease expired. The first run of `4c9cd5a` had a stall of 1.5 s in `peak`, and ran out of time before its last part. The rate of streams on one link was not recorded.

These costs do not show in those runs:

- After a restore, a recovery or a formation anew, [hosts and tenants are added at one a second](../bugs/security/numbers-outran-the-clock.md). A fleet of 2,000 that must all join again takes 33 minutes.
- A Go reader's `WriteTo`, and so `recv`, copies to a file or a socket at about 0.9 GB/s, where it reached 2.7 (T224). The end of each stream waits for its agent's answer (T220).
- After a failover, [calls about older coflows](../bugs/counts/a-new-leader-showed-old-counts.md) wait for up to a second. After a retry, [a completion](../bugs/streams/a-retry-overtook-the-count-of-an-aborted-attempt.md) waits for up to half a second.
- An agent's stop takes up to 2 s longer, and the close of a very large pool up to 10 s.
