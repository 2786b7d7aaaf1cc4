# A host that has added itself waits for a caller who does not exist (VB3)

2027-01-09

**Found by.** An independent tester of the fixes of K61, D121 and C113.

**How it showed.** A connection broke on a host that neither the registration nor the seal named. Despite `accept_broken`, the coflow waited for its idle time-out, and failed.

**Cause.** Since K61's fix that host is an entrance, and passes for another caller's.

**Fix.** The log marks an entrance that has added itself. Losses there are accepted once the callers of all other entrances have accepted theirs, since any of them may have sent it the ticket.

**Cost.** It needs protocol 13.

**Test.** `TestAcceptBrokenCoversAHostThatHasAddedItself` and `TestAHostThatHasAddedItselfNeedsTheWordOfEveryCaller` in `internal/coordinator/registry`.
