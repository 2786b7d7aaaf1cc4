# A coflow completed during a retry of which no leader had heard (C113)

2027-01-09

**Found by.** A tester of the core.

**How it showed.** A reader on a host that was cut off asked for a retry, and the coflow completed while it waited.

**Cause.** A retry needed only the ticket.

**Fix.** It begins only once the log has it, or the end of its coflow. See [the decision](../../decisions/committed-before-it-starts.md).

**Cost.** A commit for each retry. None begins while its reader's host has no leader.

**Test.** `TestNoLeaderCompletesACoflowDuringARetryWhoseHostsAreCutOff` in `internal/agent/homes`, and `TestARetryBeginsOnlyOnceEveryLaterLeaderWouldWaitForIt` in `internal/sched/plan`. Both audits have lost their exceptions for it.
