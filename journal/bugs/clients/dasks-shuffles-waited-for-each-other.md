# Dask's shuffles waited for each other at the tenant's limit (QC9)

2027-01-09

**Found by.** An independent tester.

**How it showed.** One shuffle held the tenant's last place, and two more urgent ones were submitted. The cluster stood still for 10 minutes, and those two failed.

**Cause.** A queued shuffle's tasks keep their workers' threads, which the admitted one needed to finish.

**Fix.** After 5 s in the queue behind another shuffle of its scheduler's, a run goes on in the tenant's standing coflow, as Flink's does. Its own coflow is cancelled. Behind other jobs' coflows it waits as before.

**Cost.** Such a run has no verdict or rank of its own, even where the wait would have ended.

**Test.** `TestDaskHoldsNothingThatItsOwnShufflesWaitFor`, with a mock agent.
