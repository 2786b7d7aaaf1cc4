# New connections overran a server's port while either agent was down (ZR3, ZR5)

2027-01-10

**Found by** a tester who recorded clients under faults.

**How it showed.** Five hosts connected to a listed port of a host whose agent was dead, and its port carried 2.6 times its capacity. A client whose agent was dead took a sound server's port to 1.5 times, and a tenant there to 1.42 times its cap. No escape was counted.

**Cause.** Only the client's kernel intercepted a connection. The server's never heard of it without both agents, so each client paid a whole floor, beside all that the server granted.

**Fix.** [The server's kernel guards its own port](../../decisions/a-server-guards-its-port.md), on a call from the client's. That entry has the options and the cost.

**Tests.** `TestADeadAgentsHostKeepsToTheFloorAsAServer`, `TestAClientWithNoAgentKeepsWithinItsServersPort` and `TestAClientWithNoAgentKeepsToItsCapOnItsServersPort` in `agent/inplace`.
