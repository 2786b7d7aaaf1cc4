# Late sweeps stretched every rest (T310)

2027-01-08

**Found by.** `TestNoConnectionStallsAcrossFailovers/bbr`, in 14 copies at once on 4 cores. All figures are emulated, on a machine that had other load.

**How it showed.** A fetch waited for over a second, in 10 of 28 runs. An earlier day had 2 of 28.

**A wrong guess.** A lost signal. [The simulator](../../measurements/in-place-in-the-simulator.md) did find two such stalls, but the 10 of 28 were counted after they had been mended.

**Cause.** Each agent logged the state of every lane that stood still, and how late its sweeps were. They were up to 1.4 s late, since 56 agents shared those cores with no priority.
The timing wheel counted sweeps and not time, so a rest of 100 ms could last for seconds. A reader that had long read all its bytes went on passing for resting, and a resting reader gets no probe.
By reading, there was a second cause. A kernel whose agent is late gives credit only when a packet passes, and the sender sent none until its peer had been silent for 2.5 s.

**Fix.** A late sweep visits all that the missed ones would have. A waiting sender pings its peer's kernel once that agent has owed an answer for 100 ms.

**What is left.** 12 of 70 runs still had such a wait. In the traces that were read, both agents ran only once in 150 to 900 ms, so that each step of a probe took as long.
`progress` excuses a stall of the machine of over 100 ms, but this test does not look for one. With the agents in real time all 28 runs failed, by up to 17 s. The test's own programs then probably had no core left, which was not checked.

So those waits break no promise. One later stall had [another cause](a-full-queue-cost-half-a-second.md).

**Test.** `TestALateSweepVisitsAllThatHaveBecomeDue` in `agent/inplace`. The ping has none of its own.

## Again on crowded cores

2027-01-10. The same test failed once under CUBIC, with 1.15 s, beside a benchmark on its five cores. That run kept no trace, so we crowded the test on purpose. Other work ran on the machine throughout.

| clusters on 4 cores | code | runs with a stall of 1 s or more | the longest stall of each run, s |
| --- | --- | --- | --- |
| 2, at a load average near 65 | today's | 0 of 8 | 0.36 to 0.55 |
| 4, at a load near 105 | two of f264596e | 0 of 12 | 0.55 to 0.99 |
| | beside two of today's | 2 of 12 | 0.54 to 1.01 |
| 6, at a load near 105 | today's | 6 of 18 | 0.64 to 1.34 |

A traced copy of the last row, whose tracing added load, had ten waits of over 1 s. All were for a new connection's first byte. They fell into two spans, each around a kill of a leader, in which a sleep of 5 ms took up to 470 ms, again and again.
`progress` excuses such time, and the test does not. So this looks like V2, and nothing was changed.

Today's code may be worse there than the older. The sample is small, and one of its two sets of cores showed no difference. We suspect that its agents [take real time less often](../../decisions/real-time-only-on-crowded-cores.md), but did not test that.

## The test's readers waited for their own process

That suspect is innocent: this test's agents ask for no priority, in either build. We then ran three builds at once, two clusters of each, on four cores that two clusters alone keep four fifths busy.

| code | runs with a stall of 1 s or more | the longest, s | alone on those cores, s |
| --- | --- | --- | --- |
| f264596e | 6 of 16 | 1.09 | 0.41 |
| 37e62ccb, which had been suspected | 6 of 16 | 1.35 | 0.40 |
| with [the kernel's clock](../../decisions/a-late-agents-kernel.md) | 14 of 16 | 2.72 | 0.59 |

So there had been no regression, but the clock looked like one. A traced copy read `TCP_INFO` after each long read, in three processes with the clock. Of 331 reads that took over 1 s, 319 returned 32 KB or more at once, which a starved connection cannot get in one probe.
In four more, the last byte had come within the second. The other eight could not be told. Meanwhile a sleep of 5 ms in that process took up to 0.36 s.
The bytes lay in the socket, and their reader waited in Go's queue, behind the test's other readers and servers. We infer that the clock makes this worse because ports now stay full while their agents are late, so the readers have more to do.

Drawing the payload, once for the server and again for its reader, was 36% of that process's time. It is now drawn once for all fetches. The bytes, the sizes, the faults and the limit are as before.

**Not built: to date each byte's arrival.** TCP merges segments and keeps the last one's time, so a slow connection would still be blamed. **Nor do we excuse stalls of the process,** though `progress` does. The test keeps its own cores in CI.
