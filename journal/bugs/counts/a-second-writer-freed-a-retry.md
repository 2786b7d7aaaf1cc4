# A second writer freed a retry (VC3)

2027-01-09

**Found by.** An independent tester of [C160's fix](../../decisions/which-retries-need-a-leader.md).

**How it showed.** A second writer of a delivered attempt was aborted. Its host then ran a retry with no leader, and the coflow completed meanwhile.

**Cause.** The agent took that writer's failure for the attempt's.

**Fix.** An attempt counts as failed only where an agent has seen both its writer and its reader, before or after the failure.

**Cost.** If a writer fails before it meets its reader, only a retry to the same host needs no leader.

**Test.** `TestAWriterAloneFreesNoRetry` in `internal/sched/host`.
