# A test's stops fell into step with TCP's timer

2027-01-09

**Found by.** `TestStarvedCoflowsMoveWhileBothAgentsStandStill`, once in 20 runs on crowded cores. We first lifted its cap of 200 stops, which a second reader rejected.

**Cause.** The test was wrong. It wants each coflow's minimum to arrive at least once while both agents are stopped. The sender's agent shuts a waiting connection's window, and TCP's probe brings the minimum about 210 ms later.
The agent can do that only between two stops, so the test's period decides where the minimum falls. That period was 90 ms of sleeps and however late they woke. Near 100 ms, each minimum falls between two stops as well.

| period, ms | minimums of each coflow that fell in 100 stops |
| --- | --- |
| 80 | 11 to 15 |
| 92 | 2 to 4 |
| 100 | 0 |
| 104 | 5 to 9 |

No gap of the two coflows that we followed was over 0.4 s, at any period.

**Wrong guesses.** TCP had not backed off: its time-out was always 204 ms. Nor had the busy coflow used up the lent room, of which half was left.

**Fix.** Stops begin on a grid of 80 ms, so late wake-ups do not add up. The cap is back, and the stops and the check are as before.
It passed 30 of 30 runs on crowded cores with the race detector. With the minimum turned off, no coflow moved in any of three runs.

**What it shows of the product.** A minimum needs the sender's agent to have run once, 100 ms or more after the last byte. Only the rest needs no process.
