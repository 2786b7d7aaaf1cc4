# A stale file of fences passed for whole (VF2)

2027-01-09

**Found by.** An independent tester of [VB13's fix](a-new-agent-had-no-fences.md).

**How it showed.** An agent was rolled back, answered a seal, and was upgraded again. It then took an upload with no leader, and the coflow completed without that.

**Cause.** Nothing showed that an agent had run which kept no fences.

**Fix.** Every agent rewrites the copy of acknowledgements at its start, and this release begins it with an empty record. The saved state also names the last agent's fences, in case that used another directory. If either disagrees, the file is dropped.

**Cost.** That host then asks the leader about older tickets, as after a boot.

**Tests.** `TestFencesThatTheLastAgentDidNotKeepCoverNoTicket` in `internal/agent/entrances`, and `TestACopyShowsWhetherAnOlderAgentWroteIt` in `internal/agent/acks`.
