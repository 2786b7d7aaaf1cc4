# A short user time-out met a full intake (T252)

2027-01-06

**Found by.** A tester of [K112's fix](../tunnels/closed-sockets-filled-the-agent.md).

**How it showed.** 20 writers with a `TCP_USER_TIMEOUT` of 15 s put 14 MB each into their sockets and closed them, while their readers rested for 40 s. 16 were reset, and the coflow failed. Before that fix, all 20 arrived.
The documents said that a closed socket can break only beyond 256 MiB, after six minutes.

**Cause.** Beyond a tenant's first 32 MiB, the agent opens a closed socket's window only every two minutes. The program has asked its kernel to give up sooner.

**Fix.** None in the code: [the limits of tunnels](../../../docs/tunnels.md) now say so. Plain TCP aborts such a socket too, and the coflow fails with a reason.
The agent cannot see the option on a program's socket. To outrun any time-out it would have to empty every closed socket at once, which is what K112 was.

**Cost.** A program that closes with much unsent must leave the option off, or set it above its coflow's longest wait.

**Test.** None, since nothing has changed.
