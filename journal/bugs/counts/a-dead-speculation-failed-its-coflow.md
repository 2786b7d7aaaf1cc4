# A speculative reader on a dead host failed its coflow (VC1)

2027-01-09

**Found by.** An independent tester of [RC3's fix](a-written-off-retry-ran-on.md).

**How it showed.** A retry's reader died with its host before it had met its writer, which the job then aborted. Attempt 0 was delivered, but the coflow failed as abandoned, even after `host remove`.

**Cause.** That fix left it to the receiver to report such an abort. And nothing ended the wait for a removed host's readers.

**Fix.** The sender reports the abort as unproved. It counts once the reader's host has been silent for 10 s. A removal ends the wait too.

**Cost.** Those 10 s. If the writer was a duplicate, and the real retry's host is cut off for as long, the coflow can complete during that retry.

**Test.** `TestAnAbortThatMayBeADuplicatesCountsOnlyIfTheReadersHostIsSilent` and `TestNoCoflowWaitsForAReaderOnARemovedHost` in `internal/sched/plan`, where `TestADuplicatesAbortEndsNoRetryWhoseHostsAreCutOff` shows what is left.
