# A failed attempt ends the wait for a lower one (VB1)

2027-01-09

**Found by.** An independent tester of the fixes of K61, D121 and C113.

**How it showed.** The reader of a speculative attempt 2 was closed while attempt 1 was half read, and the coflow completed.

**Cause.** The log keeps only the highest attempts that have begun and ended.

**Fix.** None yet. Checkpoints must list the attempts that run.

**Cost.** None.

**Test.** `TestAFailedAttemptEndsNoWaitForALowerOne` in `internal/sched/plan` is expected to fail.
