# A host that had left the cluster kept its pooled connections (D120)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** A program held a parked pooled connection on a host that was then removed, replaced or undone by a restore. It moved that connection to a new coflow, and wrote 10,000 bytes with no error. The coflow completed, and the server had got nothing. So did one that uploaded to a port of which no leader had heard.

**Cause.** Since [D43](../endings/a-host-that-had-left-took-uploads.md) the agent refuses such a move. But a program does not wait for a move's answer, and the refusal was noted on a host that no seal asks.

**Fix.** When an agent is told that its host has left, it closes its ports, and resets all pooled connections and any that was just being opened. A later connection or write fails.

**What is left.** Until the agent is told, it cannot know. That is D70, in the README's limits.

**Cost.** None.

**Test.** `TestAHostThatHasLeftTheClusterClosesItsPortsAndParkedConnections` in `test/members`.
