# One kill failed a coflow whose flows had all succeeded (N3)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A flow succeeded, its tasks exited, and its agents were killed before their next report. The coflow then failed with "1 of the flows in its seal did not arrive". For a flow within one host, one kill was enough.
The outside audit called it A6.

**Cause.** An agent wrote its acknowledgements to disk only when it stopped in good order, or after half a second with no leader.

**Fix.** An agent appends each acknowledgement to its file before it tells the task of the success. A goroutine does that in batches, without the agent's lock. It does not sync, since the page cache outlives a kill and the other agent covers a loss of power.
If the disk does not answer within [a second](a-slow-sync-let-a-success-go-unsaved.md), tasks go on without it until it does.

**What remains.** If both hosts lose power or their disks before a leader has heard, the coflow still fails, with that reason. Only a sync before every success could narrow that further.

**Cost.** Each end of a flow hears of its success one write later. The file is now a series of records. One of the earlier form is ignored with a warning.

**Tests.** `TestASuccessSurvivesKills` in `test/blackbox`; `TestATornRecordHidesNoLaterAcknowledgement` and `TestAHungDiskHoldsUpNoFlow` in `internal/agent`.
