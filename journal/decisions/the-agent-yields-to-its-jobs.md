# The agent yields to its jobs while cores are idle

2027-01-10

Status: current. It amends [real time only on crowded cores](real-time-only-on-crowded-cores.md).

## The problem

In [the traces](../measurements/the-last-flow-of-each-small-shuffle.md) of slow small shuffles, bytes lay in a socket for 6 to 12 ms before their job read them, on cores that were 60% busy.
`perf sched` showed jobs' threads runnable for 3 to 7 ms at p99, while up to three of four cores were idle. The agents, at nice -10 and with slices of 0.1 ms, pushed them off their cores.

## Options

Cells are the small p99 slowdown of runs in turn. The first two columns are from four cores of a busy machine, and the last from 32 quiet ones.

| while cores are idle, the agent has | `peak`'s small shuffles beside a giant, 3 hosts | `crowded`, 4 hosts of 250 Mbps | `crowded`, 16 hosts, seeds 7202; 7203 |
| --- | --- | --- | --- |
| nice -10 and short slices, as before | 10.8; 14.0; 9.2; 7.8 | 37; 23; 22 | not kept; 9.8 |
| nice -10 | 6.9; 9.3; 9.1; 7.3 | 86; 68; 16 | 9.6; 10.5 |
| short slices | 10.8; 5.6; 6.5; 7.4 | 164; 11; 12 | |
| **neither** | 4.3; 9.3; 6.8; 4.8 | 84; 13; 11 | 9.1; 10.2 |

In the first column the median shuffle took 8.9 to 11.8 ms from its registration to its last byte before, and 5.7 to 7.3 after. The first run of each cell in the second column was disturbed by other work on the machine, and the old class bore that best.
With two cores for each host nothing changed. So the gain is for hosts with little to spare, which is where the tail is worst.

**The cost.** When jobs fill all cores at once, the agent is an ordinary process for up to 0.4 s, or 1 s if it was resting, before it returns to real time. The kernel's budgets and its clock cover part of that. We did not measure it.
An agent without `--real-time` keeps nice -10, since nothing would give that back.

## Two stalls

**Collections.** An agent in place has 2 MB of live heap, so Go collected every 3 MB, about once a second on `peak`'s load. On its one thread a cycle lasted 5 to 14 ms, with up to 4.6 ms of assists. The leader's lasted 5 to 13 ms.
A shuffle among eight hosts met one in about a tenth of all cases, by arithmetic, which is far above the 1% that the p99 ignores.

| option | result |
| --- | --- |
| A fixed `GOGC` of 1,600 | In five pairs of runs the median was 0.4 ms better in four, and the tail was within the noise. But an agent that carries streams would take 17 times its buffers. |
| An untouched allocation | Not built. It would count in every measure of the heap. |
| **`GOGC` follows the live heap, from 600 down to 100** | Chosen. It costs at most 24 MB, and nothing once the heap is that large. |

So this gain rests on the arithmetic. Seven later pairs of runs against `GOGC=100`, on a machine that was very busy, showed neither gain nor harm.
On that machine, four pairs with and without all of this entry's changes could not be told apart either: the small p99 was 16 to 28 in all.

**Descriptors.** Linux doubles a process's table when it is full, and waits for a grace period meanwhile. A loop of `socket` calls stopped for 27 to 31 ms at each of 256, 512, 1,024 and 2,048 descriptors. Go makes that call without giving up its processor, so an agent with one thread stops altogether.
Agents and coordinators now grow the table at their start. The benchmark's jobs still meet those stalls, as their rivals do.
