# No retry begins in an outage (C160)

2027-01-09

**Found by.** A second reader of C113's fix.

**How it showed.** A retry gets no byte until a leader has committed it. In release 0.3.0 it moved at once.

**Cause.** It is the price of [that fix](../../decisions/committed-before-it-starts.md).

**Fix.** A retry begins at once if either of its agents has seen all earlier attempts fail. `Accept` no longer waits for a held retry, which had kept other flows from its task (VB12) and made retries serial (VB5).

**Cost.** A coflow waits for an accepted retry only from its first `Read`'s return.

**What is left.** A retry waits if, for all its agents know, another attempt may be delivered. [No rule avoids that](../../decisions/which-retries-need-a-leader.md) for hosts that are cut off from all others. For a plain outage, witnesses among the agents could, and were not tried.

**Test.** `TestWhichRetriesNeedALeader` in `internal/sched/host`. `TestTheRetryOfAFailedFlowMovesInAnOutage` and `TestAHeldRetryGivesNoByteAndKeepsNoFlowFromItsListener` in `internal/agent/homes`, where `TestARetryMovesInAnOutage` shows what is left.

**Two checks hid it.** A second reader refused both. The built-in audit left out a held retry's wait, and `TestAnAbortHidesNoFinishedFlow` had moved its cut to after `Receive`. Both are as released again.
That test is marked, and so are 13 seeds of the simulator, in which `progress` breaks, and sometimes `tenant_share`. So many of `torture`'s runs fail. Each such seed runs once more with no reader counted before it has its flow, and must then keep every promise.
The test shows that one host's cut is enough, and that the sender's knowledge helps only once the sender has opened the retry.

**Why seed 3549 was marked later.** It flips with `bce3ac7c`, which moved the simulator from protocol 12 to 13, where a retry waits for the log. With the audit's excuse removed, its longest stall is 0.967 s before that commit, and 1.229 s with it.
Three later commits give the same figures, so no later fix is the cause. The list of seeds was probably made without that commit.

**Closed** by [a seal that names its attempts](../../decisions/a-seal-names-its-attempts.md). No retry is held any more, and the marks above are gone.
