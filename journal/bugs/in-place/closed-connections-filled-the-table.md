# Closed connections filled the kernel's table (ZK7)

2027-01-10

**Found by.** A tester of the kernel path.

**How it showed.** While the client's agent was down, a program made 32,768 short connections, one at a time. All later ones ran at line rate, and `usage` lacked their bytes with no flag.

**Cause.** A slot holds its connection's bill, so only an agent could free it.

**Fix.** While no agent runs, a new connection inherits the slot of a closed one with the same namespace, cgroup, user and server's port, which no agent has seen. Its first sequence numbers are moved back by the bytes that it inherits, so [the cursor](../../decisions/one-cursor.md) bills both with no change to the agent.
If the table is full all the same, `usage` now says that it is a lower bound.

| option | verdict |
| --- | --- |
| Free the slot, and only flag the day. | Not built. Those bytes can be kept. |
| Add the bytes to a map of totals by owner. | Not built. It needs a second way to find owners, and its own commit. |
| **The next connection inherits them.** | **Chosen.** |

**A wrong step.** The first version kept the heir in a structure on the stack of `on_ingress`, which the verifier refused at 544 bytes.

**Cost.** While the agent is down, each new connection looks at up to 256 slots. A slot is not inherited once it stands for 256 MB, nor if it is not among the 256 that were taken last. So the table can still fill, by 32,768 connections that each outlive the next 256.

[XH2](a-lost-syn-ack-lost-the-inherited-bytes.md) has since moved the inheritance to the end of the handshake, and changed that cost.

**Tests.** `TestClosedConnectionsFillNoTableWhileTheirAgentIsDown`, `TestAFullTableIsLoggedAndCounted`.
