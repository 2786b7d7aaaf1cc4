# A host that has added itself waits for a caller who does not exist (VB3)

2027-01-09

**Found by.** An independent tester of the fixes of K61, D121 and C113.

**How it showed.** A connection broke on a host that neither the registration nor the seal named. Despite `accept_broken`, the coflow waited for its idle time-out, and failed.

**Cause.** Since K61's fix that host is an entrance, and passes for another caller's.

**Fix.** None yet. A seal that names the host is not affected.

**Cost.** None.

**Test.** `TestAcceptBrokenCoversAHostThatHasAddedItself` in `internal/coordinator/registry` is expected to fail.
