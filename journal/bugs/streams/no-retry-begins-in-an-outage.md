# No retry begins in an outage (C160)

2027-01-09

**Found by.** A second reader of C113's fix.

**How it showed.** A retry gets no byte until a leader has committed it. In release 0.3.0 it moved at once.

**Cause.** It is the price of [that fix](../../decisions/committed-before-it-starts.md).

**Fix.** A retry begins at once if either of its agents has seen all earlier attempts fail. `Accept` no longer waits for a held retry, which had kept other flows from its task (VB12) and made retries serial (VB5).

**Cost.** A coflow waits for an accepted retry only from its first `Read`'s return.

**What is left.** A retry waits if, for all its agents know, another attempt may be delivered. [No rule avoids that](../../decisions/which-retries-need-a-leader.md) for hosts that are cut off from all others. For a plain outage, witnesses among the agents could, and were not tried.

**Test.** `TestWhichRetriesNeedALeader` in `internal/sched/host`. `TestTheRetryOfAFailedFlowMovesInAnOutage` and `TestAHeldRetryGivesNoByteAndKeepsNoFlowFromItsListener` in `internal/agent/homes`, where `TestARetryMovesInAnOutage` shows what is left.
