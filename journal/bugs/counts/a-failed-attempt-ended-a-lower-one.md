# A failed attempt ends the wait for a lower one (VB1)

2027-01-09

**Found by.** An independent tester of the fixes of K61, D121 and C113.

**How it showed.** The reader of a speculative attempt 2 was closed while attempt 1 was half read, and the coflow completed.

**Cause.** The log keeps only the highest attempts that have begun and ended.

**Fix.** Checkpoints have a record for each attempt and host. A failure ends only its own. A delivery ends all that are no higher, and replaces their records.

**Cost.** Two new fields in the log. Until `upgrade finish` the old rule holds.

**Test.** `TestAFailedAttemptEndsNoWaitForALowerOne` and `TestAFailedAttemptLetsNoLowerOneBeginUncommitted` in `internal/sched/plan`.
