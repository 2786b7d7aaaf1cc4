# A closed socket did not outlast its wait (K96)

2027-01-06

**Found by.** A tester of the clients.

**How it showed.** A job wrote 1 MB to each of 150 tunnels and closed them, while its coflow ranked behind others on a full port. After about six minutes every server got a reset, and the coflow failed. A server that answers and closes was exposed in the same way.

**Cause.** The agent reads a program's socket only as its flow has room, so the window stayed shut. TCP probes a shut window at intervals that double. Once they have reached two minutes, Linux aborts a socket that has been closed, although every probe was answered.

**Fix.** Every 2 s the agent looks at each program's socket, at both ends of tunnels and pools. If that is closed and stands still with bytes unsent, the agent enlarges its own socket to take them all.
That alone would leave a gap: a program that closes after a long wait is aborted by the very next probe. So any other socket that has stood still for two minutes is let on by 128 KB or a little more, which resets the intervals. That also serves a program that the agent cannot see.

Reading ahead was the other way. It would have moved the bytes into the agent's own memory, which is bounded for each tenant, and past the offsets at which a pool's connection changes its coflow.

**Cost.** A timer and two system calls for each connection every 2 s, and a look-up for each that stands still. The bytes stay in the kernel, but count for the agent's socket, and at first [no tenant's budget bounded them](closed-sockets-filled-the-agent.md) (K112).
That socket grows only as far as `net.ipv4.tcp_rmem` allows, unless the program has closed and the agent has `CAP_NET_ADMIN`. Without that capability, a closed socket whose rest does not fit can still be aborted, which fails its coflow.
A program that has stood still for so long that the socket is full, about half an hour, is aborted if a probe falls in the 4 s after its close.

**Test.** `TestAClosedSocketIsEmptiedWhileItsFlowWaits` and `TestAnOpenSocketIsLetOnALittleNowAndThen` in `internal/agent/tunnel`.
