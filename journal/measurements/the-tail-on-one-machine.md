# The tail in place on one machine

2027-01-08

Status: current

With [the agents' stalls mended](../bugs/scheduling/a-real-time-thread-waited-for-the-monitor.md), `peak`'s small p99 in place was still over 20. We looked for what it waits for.

All runs are emulated, at `24c3952f`, on 32 cores with Linux 6.18. They played the first 15 s of `peak` on 50 hosts, with its giants shortened, by `bench run --scale 250 --links 1 --headroom 0.03 --transports in-place --congestion cubic`.
Cells list every run. A star marks the one run that lost over 1% of its time to the hypervisor.

## Where the agents run

The benchmark tied three agents to each core. In the burst, most of those cores were over 80% busy for 1 to 3 s. About 40% of an agent's time is the kernel's soft interrupts, which are mostly the emulated network and the far host's TCP.
A real-time agent keeps a shared core for up to 100 ms. One that may use a single core also has a budget of only half of it.

| placement | small p99 | mean CCT, ms | p99 from the last byte to the ending, ms |
| --- | --- | --- | --- |
| three agents to a core, on 17 cores | 73.8\*; 23.2; 37.2 | 795\*; 751; 752 | 460\*; 99; 204 |
| two to a core; all else on the other 7 | 25.9 | 727 | 30 |
| two to a core; all else anywhere | 31.3; 15.5; 19.4 | 740; 721; 721 | 91; 29; 58 |
| the same, with `--priority=false` | 16.3; 12.8 | 725; 718 | 24; 27 |
| **four or five to a pair of cores, on 22; all else on 10** | 14.1; 11.7; 11.5 | 711; 710; 708 | 33; 24; 33 |

The last is now the placement wherever links are emulated. **That gain is the benchmark's, and not the product's.** The machine is still 75% busy in the burst's worst second, and a real host would share its cores with no other agent.

With three to a core, these were tried once each. None is clearly outside that placement's own spread.

| change | small p99 |
| --- | --- |
| `--headroom 0.12` | 21.3 |
| queues of 50 ms | 29.8 |
| all directories in memory | 14.2 |

No connection had a retransmission time-out in any run.

## What the monitor costs

Go's monitor thread polls in real time again, which took 9% of the agents' samples in one profile. On `crowded` with busy cores:

| monitor | transport | mean CCT, ms | small p99 | agents' cores |
| --- | --- | --- | --- | --- |
| in the batch class, which can stall | in place | 751; 821 | 96; 142 | 13.0; 14.4 |
| in real time | in place | 801 | 135 | 14.5 |
| in real time, and never in its deep sleep | in place | 741 | 76 | 12.1 |
| in real time | streams | 590; 593 | 21; 26 | 10.7; 11.0 |
| in real time, and never in its deep sleep | streams | 573; 594 | 16; 18 | 9.2; 9.7 |

`GODEBUG=schedtrace=2000000000` keeps it from that sleep, so that no system call wakes it and it looks only every 10 ms. That saves a seventh of the agents' time.
We did not adopt it. It relies on a side effect of a debugging option, and a call that blocks would then hold one of the agent's few threads for up to 20 ms.

The cost is largest where many idle agents share a core. With 43 on four cores of a shared machine, at `--scale 2500`, they took 1.68 cores with the monitor in the batch class, 2.15 in real time, and 1.72 with that option.
On three cores the small mean was 2,174; 2,963; 2,716 ms in real time, and 82 with `--priority=false`. So on idle cores the benchmark now gives no priority to more than two agents a core.
