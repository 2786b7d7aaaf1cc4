# The rest of a grant voided a unit probe (SH1)

2027-01-10

Status: fixed. All figures are simulated, and it was not staged on real processes.

**Found by.** A trace of four seeds of `torture --scale 250 --transports in-place` that broke `progress`. They had been put down to T91, RT1 and G83 by their settings.

**Cause.** TCP sends whole segments, so a grant leaves a rest: 229 bytes of 3,125. A [unit probe](../../decisions/unit-probes.md) needs a limit of exactly one unit, 128 bytes.

1. The receiver chooses a unit (`prefersUnit`). Its credit already reaches further, so it raises nothing.
2. The sender cuts its limits down to the unit, and returns the rest (`sendUnit`).
3. A return travels as the ask of a new epoch. The sender has asked again before that signal leaves, so the receiver takes nothing back, and repeats its credit.
4. The sender's kernel grants that credit. The window is now more than a unit and less than a segment, so TCP sends nothing.
5. The receiver waits 300 ms for the unit. It should then give a segment, but `hasFailed` asks for a limit of exactly one unit. So it can choose a unit again.

**The first fix** had a receiver give a segment to a lane with such a rest. These figures are from the old runs. The second column of stalls has the rule switched on just before.

| seed | rest, bytes | the coflow's stall, s | with the rule |
| --- | --- | --- | --- |
| 7586016 | 176 | 1.02 | 0.53 |
| 7586023 | 150 | 1.28 | 0.44, and then one of 1.04 that was not traced |
| 3320114 | 229 | 2.54 | The run's longest falls from 2.91 to 2.27, with [the clock's rule](../scheduling/new-flows-stopped-a-slow-paths-clock.md) on too. |
| 15860006 | 644 | 1.01 | not tried |

That rule was too dear. Nearly every turn in the slice leaves a rest. On a port of 10 Mbps with a slice of 40% and 290 coflows (seed 3320114), those segments took 150 kB a second, which is all that the slice leaves to the probes.

**The fix** breaks step 4 instead: while a unit waits, its sender's kernel may grant that lane nothing. The agent still can. These are the longest stalls in seconds, in that seed without its cut of host 0, and with other dice:

| | the seed | other dice |
| --- | --- | --- |
| neither rule | 1.02 | 1.47 |
| a segment for a lane with a rest | 1.10 | 1.51 |
| **no grant by the kernel** | 0.92 | 0.97 |

With the other dice, the first and the last run also broke `port_capacity`, which was not traced. Eleven smaller crowds could not tell the three apart.

**Test.** `TestAKernelGrantsNothingWhileAUnitProbeWaits`. A seed is no test of it, since any change to a core draws another run: 7586016 [once got worse with the first fix](../../measurements/ten-seeds-traced.md#the-patches-in-whole-runs), and later passed with no fix.
