# A restore dropped the fences and kept the answers (VF1)

2027-01-09

**Found by.** An independent tester of [VB13's fix](a-new-agent-had-no-fences.md).

**How it showed.** A host answered a seal before the backup. After the restore it was cut off and took an upload, and the coflow completed with that unread.

**Cause.** A host forgot all fences in a new epoch, since the restore may have undone their seals.

**Fix.** It keeps them apart, and asks the leader about those coflows. It also adds itself as an entrance anew, which a restore may have undone too.

**Cost.** Up to 100,000 more IDs in an agent.

**Tests.** `TestARestoreLeavesFencedCoflowsToTheLeader` and `TestAHostEntersAgainAfterARestore` in `internal/agent/entrances`.
