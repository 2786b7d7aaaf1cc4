# A process for each host's tasks

2027-01-08

Status: current

All figures are emulated, by `bench run --scale 250 --links 1 --headroom 0.03 --congestion cubic --busy-cores`. A *fold* is 7 s of `crowded` mapped onto 7 hosts, on 7 cores of a shared machine with Linux 7.3.
There one build could vary threefold, since a process that falls behind opens more connections and falls further behind. Cells list every run.

## The problem

With a spinner on each core, `crowded` on 32 hosts took [3.5 times as long as plain TCP](../measurements/targets-of-the-kernel-path.md). One process played all jobs, fell behind, and ran out of open files. Two such runs also broke `complete_after_ack`.

**That breach was the benchmark's.** It came again at once under a limit of 900 files: a coflow *failed* for unsent bytes, with no fault. With no file for a release, the benchmark closed both ends of the connection. So the bytes were really lost, and the cluster was right.
A release is now repeated. A connection that never opened now cancels its coflow, which until then counted as finished without it.

## The result

These had 32 cores and Linux 6.18, in turn. The host stole 9 to 18% of the old runs' time, and at most 3.5% of the new ones'. On a quieter machine the old commit had 4,348 and 4,975 ms.

| `crowded`, 32 hosts, busy cores | mean CCT, ms | small p99 | agents' cores | `progress` |
| --- | --- | --- | --- | --- |
| in place, `5a06c6cd` | 13,521; two unfinished | 5,928; 5,224; 3,674 | 9 to 10 | broken |
| in place, `6a4e5b4f` | 1,036; 968; 1,032 | 227; 233; 292 | 14 to 15 | held |
| streams, `6a4e5b4f` | 627; 615; 591 | 30; 26; 23 | 11 | held |
| plain TCP, `6a4e5b4f` | 1,046; 1,038; 1,033 | 331; 279; 279 | | |

Streams meet the target of 0.7 of plain TCP. **In place misses it, at 0.93 to 1.00.** Its agent takes nearly half of a host's one core, and the tasks share the rest with a spinner.
The agent's profile is flat. Injected packets take about 14%, claims and releases about 9%, and the other host's side of them 8%. **Most of the gain in place is the benchmark's, and not the product's.**

**On idle cores the same commit did worse in place: 1,948, 3,415 and 2,180 ms, with `progress` broken each time.** The host stole 7 to 12% of those runs. They also lack the division of cores below, which is the likely cause. That was not tested.

## Each change by itself

| change | fold | before, ms | after, ms |
| --- | --- | --- | --- |
| an executor process for each host, also under plain TCP | in place | 1,601 | 1,880; 3,046 |
| its reads bypass Go's runtime (both `2bcf2d4f`) | in place | 1,880; 3,046 | 868; 712, but 586 to 3,200 in later runs |
| claims and releases share one connection, as in Spark's plugin, and their lines share writes (`4f4e4bcb`) | in place | 2,616; 730 | 773; 648; 682 |
| each host's agent, executor and spinner keep to its own core (`1c76e3d3`) | in place, 1.6 times as fast | 2,581; 1,793; 1,547 | 511; 454; 608 |
| Go's monitor thread stays out of real time | streams | 520; 524 | 445; 442 |
| it also gets 1 ms of timer slack (both `52f7a7f0`) | streams | 445; 442 | 434; 440 |

**The monitor is the largest gain for users.** Each append of acknowledgements woke it, and a real-time thread has no timer slack, so it polled every 20 µs. The agents' cores fell from 3.3 to 2.1, and the small p99 from 107 and 111 to 15 and 13.
A thread that the monitor starts inherits its class, so the agent looks for new threads every 100 ms. Without that the means were 570 and 612.
**That change was undone,** since it [stalled agents for most of a second](../bugs/scheduling/a-real-time-thread-waited-for-the-monitor.md).

**The kernel crowded the executors onto few cores,** where one that was always runnable got about a quarter of a spinner's share. Without the division, 32 hosts in place had 3,654, 2,710 and 3,853 ms, and broke `progress`.

## What did not help

| | mean CCT of the fold, ms |
| --- | --- |
| 500 HTTP connections to the agent, and not 32 | 1,332; 1,446 |
| two threads for each executor | 1,649 |
| timer slack for the executors' own monitors | 1,347; 3,200 |
| tying only the spinners to their cores, on the faster fold | 2,280; 2,126 |
| tying spinners and executors, but not agents | 529; 619; 1,780 |

## Limits

Harsh faults still use one process, since only that can run tasks again. What TCP has sent is read at common ticks, 50 ms apart on 32 hosts, and a late reading errs low.
