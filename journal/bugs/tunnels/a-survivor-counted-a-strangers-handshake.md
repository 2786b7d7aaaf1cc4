# A survivor counted a stranger's handshake (K110)

2027-01-06

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** A tester of [K95's fix](a-port-closed-on-a-handshake.md).

**How it showed.** Another user sent a SYN to an idle port, and ignored the answer. When the agent was killed, the port's coflow failed, although nothing was lost.

**Cause.** The survivor took a port with any handshake for one in use. It was not told whose port it had.

**Fix.** The agent names the owner when it gives the survivor a port, and the survivor judges each handshake by the agent's own rule.

**Cost.** A look-up for each handshake at an agent's death. After 200 ms of those, the rest count as the owner's, so that a flood cannot make the survivor late. A guarded port has at most 16 of strangers.
The message has a new field, but passes only between two processes of one binary.

**Test.** `TestAStrangersHandshakeFailsNoCoflowAtItsAgentsDeath` in `internal/agent/tunnel`. Its stranger used to delay its ACK, which on a slow machine ended the handshake before the kill. It now ignores the answer, as the tester's did.
