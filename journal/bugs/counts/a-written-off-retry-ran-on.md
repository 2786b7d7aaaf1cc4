# A retry that had been given up ran on (RC3)

2027-01-09

**Found by.** An independent tester who checked a record of requests.

**How it showed.** A retry's reader was paused for 8 s while its agent restarted. It then got bytes, and the coflow completed in mid-transfer. So it did with no fault, when a second reader of that attempt gave up on another host.

**Cause.** The leader took any host's word that an attempt had failed, and nothing stopped the attempt afterwards.

**Fix.** A failure counts only for the host of its reader. A writer that gives up before it has met a reader may be a duplicate, so [its word alone is not enough](a-dead-speculation-failed-its-coflow.md). An agent that gives a retry up refuses its reader from then on.
An agent with an empty disk cannot, so a reader that returns after 5 s is held again, and fails if the leader has given it up.

**Cost.** A retry whose reader is away for over 5 s after its agent's restart fails, even if its writer was away too.

**Test.** `TestAFailureOnOneHostEndsARetryOnlyThere` in `internal/sched/plan`. `TestARetryThatWasGivenUpDoesNotRunOn`, `TestARetryStaysGivenUpAfterAnotherRestart` and `TestASecondWriterThatGivesUpFailsNoRetry` in `internal/sched/host`.
