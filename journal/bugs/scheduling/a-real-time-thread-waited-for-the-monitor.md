# A real-time thread waited for Go's monitor

2027-01-08

On 50 emulated hosts in place, `peak`'s small p99 varied from 15 to 150, and `port_capacity` broke in 3 runs of 12 (T340). These runs had 32 cores and Linux 6.18.

| build | small p99 | time stolen, % | longest registration, ms | `port_capacity` |
| --- | --- | --- | --- | --- |
| `6a4e5b4f` | 755; 17.2; 98.5 | 24; 4; 0.4 | 592; 22; 809 | 1.056 in the first |
| `70aa5d5f` | 79.9; 133; 52.5 | 10; 3; 0.8 | 72; 843; 645 | 1.082 in the second |
| the same, with `--no-pin` | 60.6; 13.8; 24.8 | 3; 0.1; 0.1 | 25; 9; 15 | held |

## The cause

A registration at a home waits for nothing but its agent. So one agent had stood still for most of a second, and only where it had a single core.

To save processor time, `52f7a7f0` had [left Go's monitor thread out of real time](../../decisions/a-process-for-each-host.md). While the monitor looks at a goroutine that is in a system call, it holds a bit of that goroutine's state.
If the call returns just then, its thread takes the monitor's core, and waits for the bit by calling `sched_yield` in a loop. A real-time thread yields to no lower class. The monitor runs again only in the 50 ms of each second that Linux keeps for ordinary threads.

A small program on one core made system calls of 5 to 45 µs for 40 s:

| classes | calls | stalls of over 30 ms |
| --- | --- | --- |
| real time, and the monitor in the batch class | 51,310 | 21, of 944 to 950 ms |
| all in real time | 125,129 | none |
| all at nice -20, with time slices of 0.1 ms | 120,741 | none |

We hoped that a second core would rescue the monitor. On two idle cores the program still stalled 12 times, for up to 0.95 s, and on two busy ones 21 times.

The probes do not see a stall of one process. A sender that wakes from it spends the credit that it held, which the check of `port_capacity` then counts. We infer that from the runs above, and kept no record that shows it.

## The repair

All threads have one class again. Nice -20 was as good as real time in one quiet run of `crowded` on busy cores, with a mean of 737 ms against 751 and 821. But a nice value means nothing between cgroups, and both systemd and Kubernetes use those.

## Wrong guesses

We blamed the room that a port keeps for standing grants, and undid a change to it (`c1ee64a6`). We then blamed an election among starved coordinators.
