# A stream's writer forgot that its copy had failed

2027-01-09

**Found by.** An independent tester of the clients. It was a lead from reading, which a test confirmed.

**How it showed.** `io.Copy` to a `Writer` failed in its source, and a deferred `Close` ended the flow. The receiver acknowledged the part.

**Cause.** `ReadFrom` returned the error and kept no note of it.

**Fix.** `Close` aborts the flow if the last copy failed, panicked or is under way. A later write that succeeds resumes the flow.

**Cost.** None.

**Tests.** `TestCloseAbortsAFlowWhoseCopyDidNotFinish` and `TestAFailedCopyCanBeResumed` in `internal/net/stream`.
