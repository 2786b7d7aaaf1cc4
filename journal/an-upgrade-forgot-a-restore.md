# An upgrade forgot that coflows had been restored (N91)

2027-01-05

**How it showed.** [N80](a-restore-completed-a-failed-coflow.md) remained for a cluster that an earlier build had restored or recovered, and that was upgraded while the revived coflow was still active.

**Cause.** That build's snapshots do not say from which ID on the log is intact.

**Fix.** They do have the era of the last loss of history, and no ID since then is below that era's first.

**Cost.** As for N80.

**Test.** `TestCoflowsFromBeforeAnEarlierBuildsRestoreAreRevived` in `internal/coordinator/registry`.
