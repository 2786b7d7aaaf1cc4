# A stream's success was on one disk (A73)

2027-01-10

**Found by.** The outside audit, [long ago](a-success-was-told-before-its-sync.md). A tester of reboots and lost disks then showed that one disk is enough.

**How it showed.** `send` and `recv` on one host exited with 0 while the leader hung. The host came back with an empty disk, and the leader died. Their sealed coflow failed, since its flow "did not arrive".

**Cause.** A success was told once the host's own disk had it. The log stood in only for a disk that had failed.

**Fix.** That is turned round, by [the rule](../../decisions/saved-means-the-log-or-two-disks.md). A success waits for the log, which the leader now writes at once. With no leader in reach it waits for this host's disk and another's.

**Tests.** `TestASuccessOutlastsItsHostAndTheLeader` in `agent/homes`, and `TestWithNoLeaderASuccessWaitsForASecondMachine` in `agent`. `TestASuccessSurvivesTheLossOfAllItsRecords` in `test/disks` seals without `received` again.
Four tests of `agent` had their flows succeed with no leader and no second agent, and were each given one more host.
So was `TestASuccessSurvivesAPowerCut`, whose custodian is killed before the leader returns. Without one it still passed, but only as its readers timed out: a Go reader that has every byte gets `io.EOF` when its context ends (T220), and only `Confirm` tells the two apart.

**Cost.** A commit in place of a sync. A host that reaches nobody finishes no stream. The rule's entry has each path.
