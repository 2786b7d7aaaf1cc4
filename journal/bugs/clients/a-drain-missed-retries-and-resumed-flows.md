# A drain missed retries and resumed flows (D32)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** `host drain --wait` returned while a flow was open on the host: a retry of a complete coflow, or a flow whose agent had just restarted. The guide's next step then broke it.

**Cause.** An agent counted only the flows of unfinished coflows that had been opened with itself.

**Fix.** It also counts flows that have outlived their coflows, and readers that wait for their senders to come back. And it confirms no drain in its first 7 s, in which the programs of an earlier agent may come back.

**Cost.** A drain takes up to 7 s longer just after an agent's start.

**Test.** `TestADrainWaitsForARetryOfACompleteCoflow` and `TestAResumedRetryOfACompleteCoflowWaitsForItsSender` in `internal/sched/host`, and `TestADrainWaitsForFlowsThatTheLeaderDoesNotSee` in `test/e2e`.
