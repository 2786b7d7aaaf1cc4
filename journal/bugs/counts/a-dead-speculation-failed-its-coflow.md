# A speculative reader on a dead host failed its coflow (VC1)

2027-01-09

**Found by.** An independent tester of [RC3's fix](a-written-off-retry-ran-on.md).

**How it showed.** A retry's reader died with its host before it had met its writer, which the job then aborted. Attempt 0 was delivered, but the coflow failed as abandoned, even after `host remove`.

**Cause.** That fix left it to the receiver to report such an abort. And nothing ended the wait for a removed host's readers.

**Fix.** A removal ends the wait.

**A fix that we undid.** The writer's abort also counted once the reader's host had been silent for 10 s. If that writer was a duplicate, and the real retry's host was only cut off, the coflow then completed during the retry.
An independent reader refused that trade of a needless failure for a wrong answer.

**Open.** The coflow waits for a dead host that nobody removes. The leader sees the same reports in both cases.

**Tests.** In `internal/sched/plan`: `TestNoCoflowWaitsForAReaderOnARemovedHost`, `TestADuplicatesAbortEndsNoRetryWhoseHostsAreCutOff`, and the marked `TestAnAbortedRetryWhoseReadersHostHasDiedHoldsUpNoCoflow`.

**Closed** by [a seal that names its attempts](../../decisions/a-seal-names-its-attempts.md). An unnamed retry is no longer owed a wait, so 10 s of silence end it.
