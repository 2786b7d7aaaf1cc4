# Delivered retries were logged as failed (N127)

2027-01-06

**Found by.** A tester of [N126's fix](a-restart-counted-retries-twice.md).

**How it showed.** N126's own case still got the tenant's new flows refused, from 5 s after the restart on.

**Cause.** A new agent logs the failure of each retry whose reader has not come back, unless it was delivered. The table that it asked about that keeps only 8 MB.

**Fix.** It also asks the set of restored flows.

**Cost.** None.

**Test.** `TestNoRetryThatWasDeliveredFailsAfterARestart` in `internal/sched/host`.
