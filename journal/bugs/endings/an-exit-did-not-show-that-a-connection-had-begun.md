# An exit's word did not show that a pooled connection had begun (T134)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** An independent reader.

**How it showed.** An independent reader of [A70's fix](a-park-died-with-its-agent.md) cut an entrance off from the coordinators, uploaded through a new pooled connection, and killed the agent.
The server closed with a byte unread. The coflow completed once the host was removed, or if the seal left the host out.

**Cause.** That fix left the failure of a pooled flow to the tallies. But the header of a connection's first binding leaves before its client connects, so the tally in it does not count the connection as begun. It looked settled.

**Fix.** Before the server gets the first byte, the exit counts the connection as begun in the tally that it was shown, and writes that to its ledger.

**Cost.** One more line in the exit's ledger, in memory, for each new pooled connection. Its first byte waits for that.

**Tests.** `TestAnExitShowsThatAPooledConnectionHadBegun` and `TestAPooledConnectionOfARemovedHostFailsItsCoflow` in `internal/agent/tunnel`.
