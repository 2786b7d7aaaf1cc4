# Closed sockets filled the agent's (K112)

2027-01-06

**Found by.** A tester of [K96's fix](a-closed-socket-did-not-outlast-its-wait.md).

**How it showed.** A tenant filled one socket after another and closed it, while its server read nothing. After 60 connections the agent's sockets held 415 MiB, and the tenant's own none, so its memory limit could not stop it.

**Cause.** The agent emptied every closed socket within seconds, with no budget, although the abort that it prevents is minutes away.

**Fix.** What a socket holds beyond its size before the agent enlarged it counts in its tenant's intake, until it has been read or the socket closes. Like `max_tunnels`, there is one for outgoing connections and one for incoming ones.
A closed socket is emptied at once only while that stays under 32 MiB. Beyond it the socket is let on a little every two minutes, as an open one is, which keeps it alive. At 256 MiB no socket is enlarged.

The same 60 connections now leave 116 MiB with the agent, against 71 MiB before K96's fix. That grows by about 6 MiB a minute.

**Cost.** Once a tenant's intake is full, the kernel aborts those of its closed sockets that stand still for about six minutes, and their coflows fail with a reason. No other tenant is affected.
A socket with a `TCP_USER_TIMEOUT` of under two minutes [breaks sooner](../tests/a-short-user-timeout-met-a-full-intake.md), once the intake has passed 32 MiB (T252).
The buffers that TCP itself gives the agent's sockets are bounded as before, by `max_tunnels` and the kernel's settings. Fixing their size would slow every tunnel.

**Test.** `TestClosedSocketsLeaveNoMoreWithTheAgentThanItsPoolHolds` and `TestAClosedSocketIsLetOnOnlyWithinItsTenantsIntake` in `internal/agent/tunnel`.
