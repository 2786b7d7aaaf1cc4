# A last write waited for an ACK (K152)

2027-01-06

**Found by.** A tester of [K100's fix](a-write-fell-between-a-look-and-a-reset.md).

**How it showed.** A pooled client with no socket options wrote a byte, its pool closed, and it wrote another at the moment of the reset. That write succeeded, nobody read it, and the coflow completed: 7 of 1,721 aimed tries.

**Cause.** The agent's kernel was delaying its ACK of the first byte, so Nagle's algorithm kept the second in the client's socket. The agent counts only segments that are sent.

**Fix.** Before its last look, the agent has its kernel send that ACK, and waits until the client's socket has nothing unacknowledged. A later write is then sent at once, and counted.
If that takes over a second, the agent does not vouch for the connection. The tester's case now loses none of 2,153 tries. A corked write is still K100.

**Cost.** One more look at the client's socket, for each connection that ends in this way. If the client has just closed, its connection ends up to about 50 ms later (T270).

**Test.** `TestAWriteThatWaitsForAnAckIsSeenOrFails` in `internal/agent/tunnel`. About 90 of its 2,000 tries lost a write before.
