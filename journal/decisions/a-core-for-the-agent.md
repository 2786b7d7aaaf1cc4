# A core for the agent

2027-01-08

Status: current, but [only on crowded cores](real-time-only-on-crowded-cores.md)

All figures are emulated, on a virtual machine of 32 cores (AMD EPYC), at `--scale 250`. Cells list three runs, with and without the priority in turn.

## The problem

Each grant wakes two agents. When executors use every core, a woken agent waits for another program's time slice to end, and its port stands idle. An earlier test found `crowded` five times slower than plain TCP on busy cores.
`Nice=-10`, which the systemd unit had, hardly helped: it gives a larger share, and no earlier turn. Running the whole benchmark under `chrt` cured it, but no deployment gives that to its jobs.

## The choice

With `--real-time`, which the files in `deploy/` pass, the agent puts its own threads in `SCHED_RR` at the lowest priority. Every 100 ms it compares its processor time with a budget: half of the cores, and at most 90% of its threads.
While it is more than 100 ms in debt, it is an ordinary process at nice 0. So a flood gains it nothing beyond the budget, and on an idle host costs it nothing.

| Rejected | Why |
| --- | --- |
| `CPUSchedulingPolicy=rr` in the unit | Nothing bounds it, the service fails to start where it is refused, and Kubernetes has no such setting. |
| The kernel's own throttle | It leaves others 5% at best. |
| `RLIMIT_RTTIME` | It counts only time without a sleep, and then kills. |
| `SCHED_DEADLINE` | It bounds one thread, and such a thread cannot start others. |
| A cgroup's `cpu.max` | It does not apply to real-time threads. |
| On without the flag | The budgets of several agents on one machine would add up. |

## Results

`bench run --links 1` of `workload crowded --hosts 32 --length 6s --seed 11`, with `--headroom 0.03 --congestion cubic`:

| | mean CCT, ms | small p99 slowdown |
| --- | --- | --- |
| idle cores, plain TCP | 595; 609; 599 | 332; 333; 331 |
| idle cores, streams, real time | 357; 379; 354 | 14; 42; 14 |
| busy cores, plain TCP | 625; 604; 616 | 319; 331; 325 |
| busy cores, streams, no priority | 2,271; 2,128; 2,261 | 708; 540; 793 |
| busy cores, streams, **real time** | 601; 700; 1,276 | 197; 276; 506 |

So the priority takes away most of the loss, and **streams on busy cores are still no faster than plain TCP.** The likely cause is that a stream's bytes also wait for the job's own process, which has no priority.

On idle cores it costs nothing that showed. The first 12 s of `peak` on 100 hosts, without coflows of a terabyte or more, had a small p99 of 3.4; 3.5; 3.0 with it, and 3.8; 3.0; 3.2 without. The second run without it was stopped unfinished, at a limit of 45 s.

Connections in place, whose every grant still woke both agents, did badly on `crowded` even in real time: a mean CCT of 3,769; 3,201; 2,947 ms on idle cores, and on busy ones no run ended within 45 s. `progress` broke in three of those six runs, by up to 0.6 s.
The busy runs had probably used up the load generator's 20,000 files on their backlog. A small run under a low limit hung in the same way, with idle agents. It now ends with an error that says so.

## Not tested

The flag was run as root, with and without `CAP_SYS_NICE`. The test machine refuses to raise `RLIMIT_RTPRIO`, and has neither systemd nor Kubernetes. Kernels with `CONFIG_RT_GROUP_SCHED` refuse the class in a cgroup
that has no real-time runtime; the agent then tries nice -10, and `doctor` warns.
