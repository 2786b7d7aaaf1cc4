# A late agent made itself later, and still left windows shut (T331)

2027-01-08

**Found by.** `bench run` in place, with nine agents on 7 or 8 cores. The mean CCT was usually 2 s, but 13 to 18 s in 3 of 12 runs. T331 came from [a capture on separate machines](../../measurements/in-place-on-separate-machines.md). All figures are emulated.

**Cause.** Only a sweep renewed the heartbeat, so it could lapse while the agent was stepping. The next sweep then sent every connection a prompt and a window update, in case the kernel had lowered its window. That made the next one late too.
Those updates were nearly all needless, since a kernel lowers its receive window only where no signals pass. And there they came too early: the kernel went on for another 0.5 s, and lowered the update too.

**Fix.** Any step renews the heartbeat. The kernel notes that it has lowered a connection's window, and one update goes out once it would no longer do so: with the next signal, or else at the agent's next visit.

**What it gains** in overload was not shown. The collapse did not come back on 7 other cores. Six runs of each, in turn, had means of 0.7 to 3.1 s before and 0.6 to 3.0 s after.
On 3 cores both took 15 to 18 s, and broke `progress`. The profile there is flat, with 5% in sweeps and 9% in prompts, so that is a plain lack of cores.

**Test.** `TestAWindowOpensWhenTheFloorEnds` in `agent/inplace`. The heartbeat has none.
