# Finished coflows of streams keep their slots in an outage (RG5, RG4)

2027-01-09

**Found by.** An independent tester.

**How it shows.** With all coordinators down, 8 of 30 provisional jobs started, and the others waited although nothing ran (RG5). Of 400 Python blocks with `until="delivered"`, none ended (RG4). In release 0.3.0 all did.

**Cause.** [Only the log confirms](../../decisions/only-the-log-confirms.md) a delivery now. RG4 is that decision's stated price. For the same reason a home cannot tell that a coflow of streams is over, and frees a slot only at a seal with `received`.

**Fix.** None was built. To free a slot at any seal would let coflows that still run exceed their tenant's limit.

**Test.** `TestJobsOfStreamsKeepStartingInAnOutage` in `internal/agent/homes` is expected to fail. `TestTheHTTPAPISaysWhatItHasAcknowledged` demands RG4's wait.

**Closed** by [No host proves that it had no connection](../../decisions/no-host-proves-that-it-had-no-connection.md).
