# Thousands of tunnels, and a small stream beside a crowd

2027-01-08

Status: current

All figures are emulated, by `bench link` with ports of 25 Gbps, on 16 cores of a virtual machine (AMD EPYC). Old and new ran in turn, three times. In one run of each the hypervisor withheld much of the processor; those are in brackets.

## The problem

Tunnels took 9 cores to fill a port, and 2,000 of them carried 2 Gbps. The aims were 4 cores and 20 Gbps. A stream of 10 MB took 15 to 22 ms beside 1,000 others and 7 alone, against aims of 8 and 5.5.
**Only the 20 Gbps was reached.**

## Why 2,000 tunnels collapsed

Part of it was the benchmark: 2,000 full send buffers took 8 GB, where TCP's memory pressure begins. With those capped, a profile was flat, and 2 GB of budget in place of 112 MB changed nothing.

The gate already has a cure for [a thousand streams](a-thousand-streams.md): it serves last a flow of which the agent holds little and could fetch more. The agent took a full window for the sign of that. But a tunnel's own budget stops
it before its window is full, so it never gave the sign, and the gate served 2,000 crumbs in turn. Now the relay says when it has left bytes in its socket.

Two things went with that, and were not measured apart. A tunnel's window is never evicted, since it shares its writer's bytes. And the 32 KB that each tunnel may always hold no longer count against the budget, which 2,000 of them exceeded.

| Gbps | 2,000 bulk | 2,000 fetching | 8 fetching |
| --- | --- | --- | --- |
| c7808299, which has [the pipe in memory](overload.md) | 6.2; (2.6); 6.8 | 5.0; (2.9); 7.9 | 15.9; (4.5); 16.4 |
| **as it is now** | (6.1); 20.8; 23.8 | (10.5); 20.9; 22.0 | not run |
| that, with a short budget only for writers that had lately been served without a pause | (12.1); 22.2; 23.6 | (4.8); 22.1; 22.6 | 20.4; 20.7; 20.4 |
| the last, without the sign | (5.7); 6.3; 9.3 | (4.8); 6.9; 9.5 | |

The rule in the third row was meant to keep shares from evening out. It gained little, and another tenant's 10 MB took 23 ms with it against 13 without, so it was never committed to main.

## Why not splice

A relay that splices needs about one core, and one that copies about two. But a tunnel checksums its bytes, and keeps them until they are acknowledged, so that a broken or damaging link costs nothing. With `splice` it would lose the checksum,
or read the bytes after all, and would need `tee` and two pipes a direction for the rest. An unprivileged user also has only 64 MB of pipes by default. It was not built.

Instead a tunnel now reads straight into the blocks that are sent, and so copies nothing in user space. That showed no gain in cores:

| 8 bulk tunnels | Gbps | both agents' cores |
| --- | --- | --- |
| c7808299 | 23.3; (9.6); 23.1 | 9.4; (3.9); 8.9 |
| reading into the blocks | 25.0; 24.8; 24.8 | 10.0; 9.5; 9.4 |
| the same code, copying | (13.7); 23.9; 24.6 | (5.2); 9.5; 9.1 |

By `perf`, 60 to 68% of each agent is in system calls, mostly the kernel's four copies and its clearing of pages, and 11 to 17% in checksums. On three cores, both agents moved 10 Gbps with 2.1.
That suggested too many threads or too large windows, but neither was it. With 3 threads in place of 7, 17 to 18 Gbps took 6 cores, and with 4, 19 to 22 took 8. Windows of 2 MB gave 24 Gbps on 10.

## The small stream

| 10 MB beside 1,000 streams, median ms | |
| --- | --- |
| c7808299 | 27.5; (39); 23.1 |
| **a narrow coflow in the top queue begins with a full window** | (27); 16.7; 11.3 |
| a new writer gets its head start of 2 MB beside any number of old ones | (39); 18.5; 14.6 |
| both | 14.1; 14.7; 13.7 |

The two do not add up, so only the first was kept. Alone, the stream takes 7.2 to 8.9 ms with or without them. It registers, crosses the wire and waits for a commit, and nothing here touches those.
