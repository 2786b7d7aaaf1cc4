# Unit probes had no slack

2027-01-10

All figures are emulated, on a virtual machine with other load, unless they are said to be simulated.

**Found by** `TestEachCoflowOfACrowdMovesEachSecondByUnits`, whose worst gap was 0.88 to 0.97 s in quiet runs, against the promise's second. [The entry on units](../../decisions/unit-probes.md) had measured 0.72.

**Trace.** Both agents logged each probe, grant and move, and the test read each sender's `TCP_INFO` every 8 ms. A usual gap was 0.6 s: up to 0.4 until the probe, and 0.2 for TCP's persist timer.
In most of the long ones, the receiver gave a unit and the sender's agent never granted it. That was so for 729 of 3,553 units.
If the sender's kernel granted it instead, nobody undid TCP's back-off, and the unit took 0.4 s. Otherwise the coflow waited for a whole segment.

**Cause.** A sender can see the first segment of a long write by itself. Since [requests go first](../../decisions/requests-go-first.md), it takes that for a short message of a registered coflow, too.
A short message is to go whole, so a lane with any of one left refused units. Only a grant of the agent's own for a whole segment ended that, and on a crowded port there is hardly any.

**Wrong guesses.** That repeated window updates restarted the persist timer, and that the sender's port was full of waiting units. The second did explain one gap of 0.81 s.

**Fix.** A port still does not choose a unit for a short message. But a sender uses one that its receiver has given.

| five runs of each, in turn | the median coflow's longest gap, s | the worst gap, s |
| --- | --- | --- |
| before | 0.65 to 0.71 | 0.88 to 0.94 |
| **the fix** | 0.61 to 0.62 | 0.70 to 0.81 |
| and a crowded port probes 100 ms sooner | 0.52 to 0.53 | 0.61 to 0.63 |

**Not adopted: the last row,** which is [a patch](unit-probes-had-no-slack.patch). Simulated, 250 coflows on 2 Mbps beside a slice of 40% then stood still for 2.07 s. We did not trace that. Such a port has no room for a fifth more units.

**What is left.** Units that are due together can fill the port's window, and the rest then wait up to 0.3 s for room. One traced run on crowded cores reached 0.97 s so.

**Test.** `TestASenderUsesAUnitThoughItsBacklogBeganAsAShortMessage` in `sched/host`.
