# A retry was refused although its coflow was kept (C117a)

2027-01-06

**Found by.** A tester of the coordinators.

**How it showed.** With `retain-for` at an hour, and another retry still running on the same hosts, a retry failed as "the coflow has ended" from 5 minutes after the completion on.

**Cause.** A host that still had the coflow's record took retries for a fixed 5 minutes. Only the coordinators know for how long a coflow is kept.

**Fix.** That limit is gone. A host forgets a complete coflow 5 s after its last retry, as before, and asks the leader about the next.

**Cost.** While retries follow each other on a host without such a pause, it takes them even after the coordinators have forgotten the coflow, until the ticket expires. That gains a tenant nothing over retries that never end.

**Test.** `TestARetryMayBeginLongAfterTheCompletionWhileAnotherRuns` in `sched/host`.
