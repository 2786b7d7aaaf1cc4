# ZO3, ZO29, ZG5: A removed host's loss passed for exact

2027-01-10

**Found by** testers of the operator's tools and of the guards.

**How it showed.** A host died with 10 MB that it had not told. After `host drain` and `host remove`, or a removal and a failover, `usage` lacked them and was no lower bound.

**Cause.** A day was exact unless somebody had noted a loss. The leader noted one only if no drain had been *ordered*, and in a later entry than the removal. Even then it marked the day of the removal, which may be a week after the death.

**Fix.** The removal's own entry has the host's last statement. Every day since the host was last heard becomes a gap, unless that statement came at rest, after the removal had been asked for.

**Test.** `TestEachDayThatAHostHasNotCoveredIsALowerBound` in `registry`, and `TestARemovalIsExactOnlyIfTheDrainedHostIsHeard` in `agent/tunnel`.

**Cost.** The removal of a drained host waits for its next report. If its agent was stopped first, the day is a lower bound, since connections in place move without it.
