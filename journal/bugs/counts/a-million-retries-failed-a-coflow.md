# A million retries failed a coflow, with a false reason (C116)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** A job sent 1.1 million densely numbered flows, each as attempt 1. Its coflow failed, and was told to number its flows densely.

**Cause.** The leader keeps every flow that has had a retry, and counts it against the same bound as a block of flows.

**Fix.** Only the reason, and the list of limits in the API's guide, are mended. The bound [stays](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues): each checkpoint merges that list while the log waits.

**Test.** `TestACoflowMayRetryAllOfItsFlows` in `internal/sched/plan` shows it.
