# A deferred accept cost 129 ms

2027-01-10

**How it showed.** On a listed port whose server has `TCP_DEFER_ACCEPT`, each first fetch took 129 ms, and 2.5 ms without that option.

**Cause.** Such a server's host makes no socket until the request has come, and the request had no credit until that host's agent had found the socket. Only the floor broke the circle, after 100 ms.

**Fix.** The far agent already answered that the server had yet to accept. That answer now starts the floor at once, counted from the connection's start, and the agent's later acceptance ends it.
A full backlog takes the same way. A program's own claim of such a connection still fails, since the program writes nothing until it is answered.

**Test,** in `internal/agent/inplace`. `TestAServerThatDefersItsAcceptGetsTheRequestBeforeItsAgentIsOverdue`. Its first fetch took 17 and 25 ms on crowded cores, with the agents' first link.
