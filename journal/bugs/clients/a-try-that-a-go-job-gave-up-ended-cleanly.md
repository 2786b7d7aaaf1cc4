# U2: A try that a Go job gave up ended cleanly

2027-01-09

**Found by.** A reader who listed what the journal already knew.

**How it showed.** A job's source failed half way through an upload. The job tried again on a new connection, and returned nil. The first server saw a short, clean end. We found two more ways while mending it: `CloseWrite` after a failed copy, and a failed job's `Close` after its server had answered, half-closed and read on.

**Cause.** Returning nil vouched for every connection, `CloseWrite` overrode a known failure, and a server's half-close was taken for the end of the exchange.

**Fix.** Among several connections, an upload with neither `CloseWrite` nor an answer is reset, and the block fails with an error that says what to call. `CloseWrite` after a failed write resets. A half-close ends only an exchange whose protocol marks its own ends. [The decision](../../decisions/explicit-ends-in-go.md) says what nil still vouches for.

An independent tester who read the fix found three more ways, which are closed too: a try with no byte, one whose answer timed out after its first bytes, and an empty copy after a failed one.

**Cost.** A job with several unanswered uploads must now call `CloseWrite` on each. A proxy must call it before it stops its copy.

**An attempt at the only connection.** We built [a block in which nil vouches for none](a-try-that-a-go-job-gave-up-ended-cleanly.patch). `TestAGoJobsOnlyUploadDoesNotEndCleanlyIfItWasGivenUp` then passed.
But a job that wrote a whole upload, closed and returned nil failed after 7.4 s, where it had completed in 28 ms. The two jobs make the same calls, and the sound one is how 0.3.0 was used. We dropped the attempt, since the other has itself reported success. It stays open.

**Tests.** `TestATryOfAGoJobThatGotNowhereDoesNotEndCleanly`, `TestATryThatAGoJobHasLeftBehindDoesNotEndCleanly`, `TestGosCloseWriteDoesNotEndAStreamThatWasCutShort` and `TestAFailedGoJobResetsAServerThatHasAnsweredAndReadsOn` in `internal/agent/tunnel`.
