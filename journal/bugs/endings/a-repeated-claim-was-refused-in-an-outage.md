# A repeated claim was refused in an outage, and its connection ran free (VF7)

2027-01-09

**Found by.** An independent tester of [VB13's fix](a-new-agent-had-no-fences.md), which caused it.

**How it showed.** An agent restarted with no fences and no leader. A program repeated its claim, and got `no_coordinator`. Its connection then ran at 5,800 Mbps on a port of 100.

**Cause.** The agent now asks the leader about such a ticket, and a refusal closes the claim that stands. A host that the ticket does not list had the same fault before.

**Fix.** A repetition needs no consent of the leader, as it already needed none after a seal.

**Cost.** It first waits 3 s for that consent.

**Test.** `TestAClaimMayBeRepeatedAtAnAgentWithNoFencesAndNoLeader` in `internal/agent/inplace`.
