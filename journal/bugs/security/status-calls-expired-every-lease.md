# Calls for the status expired every lease (L1)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** 2,000 calls of `GetStatus` at once dropped 2,000 hosts to the floor.

**Cause.** Each call copied every host under the planner's lock, and the thread that sends leases queued behind them all.

**Fix.** Such scans take turns, first among one caller's calls and then among callers. The planner waits for one at most.

**Cost.** At 2,000 hosts a leader gives about 600 statuses a second.

**Tests.** `TestPollingKeepsThePromises` in `test/scale`.
