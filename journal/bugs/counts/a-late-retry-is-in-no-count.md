# A retry after the completion is in no count (RG1)

2027-01-09

**Found by.** An independent tester. Release 0.3.0 shows it too.

**How it shows.** A coflow completes with 1,000 bytes, and its flow is then sent again with 20 MB. The count stays 1,000 and passes for exact, and `usage` lacks the retry.

**Cause.** Hosts stop counting when they hear of the end, and the log never reopens an exact count. A retry may begin for `retain-for` afterwards.

**Fix.** None. Billing such bytes apart was [a built attempt](../../decisions/six-attempts-at-counts-and-numbers.md). No count can be both exact a second after the end and final, since a retry may be yet to come.
A whole fix needs a log entry that takes the exactness back, and a watermark for each late retry. That was not built.

**Test.** `TestARetryAfterTheCompletionIsCounted` in `test/disks` is expected to fail.

**Since then** it is [mended](../../decisions/a-count-settles.md), and the test passes.
