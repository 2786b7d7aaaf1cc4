# The figures of release 0.3.0

2027-01-08

Status: current

The emulated runs had five fresh virtual machines of 32 cores (AMD EPYC), with Linux 6.18. Their hosts were at times contended. *Stolen* is the processor time lost to the hypervisor.
No run was dropped: each is here or in [the manual](../../docs/performance.md). Plain TCP ran once for each workload, on the first machine. Its means are within 2% of those published before, but for the lone flow below.

## Three versions in turn

All played one file of `crowded` by streams. The first version has no `--headroom`, so its file stated 97% of the rate, with `--links 1.030928`. That flatters its slowdowns by 3%.

| | first version, `c2366c4d` | 0.2.0, `e726fda` | 0.3.0, `ec170fdb` |
| --- | --- | --- | --- |
| mean CCT, ms | 1,201; 1,164; 1,436 | 739; 753; 906 | 582; 577; **1,494** |
| small p99 | 94.5; 87.8; 131 | 10.2; 9.89; 21.4 | **16.5; 19.2; 593** |
| agents' cores | 11.5; 11.5; 12.7 | 10.5; 11.0; 11.9 | **13.4; 13.2; 16.4** |
| stolen, with start-up, % | 1.7; 2.2; 8.9 | 0.4; 0.4; 5.7 | 0.2; 0.2; 1.9 |

In the quiet rounds the mean is 22% below 0.2.0's. **The tail is longer, the agents cost a quarter more, and the contended round hurt 0.3.0 most.**
The first version has no other benchmark, and neither old one plays a workload in place on one machine.

| 2,000 agents, in turn | 0.2.0 | `ec170fdb` |
| --- | --- | --- |
| the leader's cores | 3.30; 2.68; 2.65 | 2.53; 1.75; 1.47 |
| its memory, MB | 615; 570; 656 | **852; 878; 826** |
| registration p99, ms | 47.9; 77.2; 20.3 | 486; 7.23; 6.41 |
| stolen, % | 0.9; 8.8; 0.8 | 20; 1.7; 0 |
| storm: the leader's cores | 3.62; 3.44; 2.83 | 2.44; 2.55; 2.32 |
| storm: registration p99, ms | 213; 69.9; 11.5 | 11.3; 38.5; 30.6 |
| storm: stolen, % | 12; 11; 0.2 | 0.3; 3.8; 3.9 |

These ran once each, and not in turn:

- The first version had a mean of 1,114 ms and a small p99 of 23.5 on `peak`, and 1,222 and 74.7 on `crowded`. There 0.2.0 had 741 and 10.1.
- On one link, 0.2.0 took 3.7 cores for 8 streams (now **4.6**), 9.8 for tunnels (8.8) and 2.0 in place (1.1). Its 10 MB took 7.6 ms alone (7.4), and 17.4 beside 1,000 streams (14.3).
- Beside unscheduled TCP, a lone plain flow took 4,085 and 4,080 ms, where it once took 5,907. A stream took 4,263, so the published gain of a quarter is gone.

## In place, and short of cores

| | `ec170fdb`, contended | `ec170fdb`, quiet | `c4ea51f5` |
| --- | --- | --- | --- |
| `crowded`: mean CCT, ms | 1,153; 14,630; 981 | 733; 733; 746 | 730; 736; 715 |
| small p99 | 384; 6,742; 301 | 58.1; 51.0; 58.8 | 78.0; 77.9; 69.6 |
| stolen, % | 6.8; 27; 3.4 | 0.1; 0; 0.2 | 2.5; 4.3; 2.3 |
| `habits`: mean CCT, ms | 1,366; 15,290; 776 | 630; 617; 656 | 591; 587; 729 |
| small p99 | 122; 1,177; 50.7 | 39.5; 39.2; 39.8 | 44.4; 35.6; 41.3 |
| stolen, % | 6.2; 29; 0.7 | 0.2; 0; 0.1 | 0.9; 0.4; 15 |

We first took the left column for a regression, which the middle one refutes. The manual has the right one, where each host has cores of its own. Any gain from that is the benchmark's.
So is [part of the gain](the-tail-on-one-machine.md) in `peak`'s tail. The rest is [a repair](../bugs/scheduling/a-real-time-thread-waited-for-the-monitor.md), which costs agents up to 28% more processor time.
On `crowded`, `--priority=false` gave 995 ms and 80.9 once. `--no-pin` gave 6,702 and 3,015, with 28% stolen.

**`progress` broke in five runs of `ec170fdb`, with no injected fault** (T341). None was traced.

| run | longest standstill, s | stolen, % | also void, for stalls |
| --- | --- | --- | --- |
| `crowded` by streams | 1.6 | 2.8 | no |
| `habits` in place, twice | 1.3; 2.7 | 6.2; 29 | the second |
| `crowded` in place; with `--no-pin` | 1.7; 2.2 | 27; 28 | both |

With 20,000 agents on a contended machine, a rolling restart let 18,504 leases expire, 18,287 of them while their synthetic agents ran late. `service_rollback` held. Another, with `--apart`, was stopped after 100 s without a result.

## Missed targets

| | target | figure | known cause |
| --- | --- | --- | --- |
| `peak` in place: small p99 | 3.5 | 26.7; 142; 18.1 | [Agents share cores in the burst](the-tail-on-one-machine.md). The second run had 17% stolen. |
| its makespan over TCP's | 1.02 | 1.09; 1.20; 1.10 | Headroom explains 0.03. |
| `crowded` in place, busy cores: mean over TCP's | 0.7 | 0.75; 1.42; 0.76 | It was 0.68 to 0.73 before that repair. The second had 10% stolen. |
| the same on idle cores; `habits` | 0.5; 0.7 | 0.72; 0.79, as medians | [Waits for a partner, unknown sizes, and headroom](targets-for-racks-and-the-order.md). |
| 2,000 connections in place: cores; 10 MB beside them, ms | 1.2; 6 | 1.78; 6.81 | [TCP sends in the agent's call](targets-of-the-kernel-path.md#one-link); not traced. |
| one fetching connection; a lone fetch, over TCP | 0.85; 1.5 | 0.68; 2.4 | Plain TCP has no cap; signals double the packets. |
| tunnels: cores; Gbps of 2,000 | 4; 20 | 8.8; 18.5 | Four copies; not traced. |
| a stream of 10 MB: alone; beside 1,000, ms | 5.5; 8 | 7.4; 14.3 | The opening and first credit; probably bulk frames. |
| the leader of 2,000: cores; in the storm | 0.8; 1.5 | 1.75; 2.44, as medians | Not profiled again. |
| 20,000 agents: all members' cores | 10 | 14.2; 14.2; 14.1 | [Calls, planning and reports](../decisions/a-planner-in-turns.md#results). |
| their registration p99, ms | 25 | 4,009; 4,796; 2,975 | [The burst overloads the leader](../decisions/where-a-registration-waits.md). |
| expired leases; counts' p99 age, ms | 0; 1,000 | 3; 1,006, in one run of three | That run had 4% stolen. |

## Simulated, Spark, and what was not measured

107 simulations ran again at `98b8db8f`, and changed no figure in the manual.
Spark's first setup ran on nine cores of a busy machine. By round, the queries' p95 over stock Spark's was 0.94, 0.91 and 0.60, and the sort's time 1.06, 1.11 and 0.79. The third stock turn was a third slower even alone.

Time ran out for `peak` on 100 emulated and 2,000 simulated hosts, and for Spark's other setups, which keep their older commits. One link, and `racks` by streams, ran only once. Memory was not watched for 15 minutes.
