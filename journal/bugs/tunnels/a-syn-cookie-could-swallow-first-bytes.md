# A SYN cookie could swallow a stream's first bytes (T240)

2027-01-06

**Found by.** A tester of the sockets, by reading.

**How it showed.** A listener with more handshakes than its backlog answers with a SYN cookie, and keeps nothing. Suppose that it then drops the client's ACK and a first write of 1 to 3 bytes, as it does while its backlog is full, and lets the second write in before TCP's time-out.
Linux is known to take that write for the start of the stream, and to acknowledge the bytes that it missed. It was published in 2018, as "SYN cookies ate my dog". A server would get a wrong stream, and its coflow could complete.

**The loss itself was not seen here.** Linux 7.3, the only kernel at hand, answered that second write with a reset, for each of 1, 2 and 3 bytes. At an exit that broke the upload. At a port it left no trace, which is [T190](a-forgotten-handshake-left-no-trace.md). Agents also run on older kernels.

**Cause.** The cookie is a sum that includes the client's first sequence number and an index into a table of four segment sizes. A segment that begins one byte later passes for the first of a connection whose size is one step down.

**Fix.** At an exit the agent is the client. After a start of 1 to 3 bytes it writes no more until the server's kernel has acknowledged them, or has sent bytes itself. Its FIN waits for the server's read anyway.

At a port the agent is the listener, and cannot turn cookies off for one socket. But a connection that had a cookie has no saved SYN, and one that has lost bytes cannot have the table's largest size, which is the usual one on the loopback interface.
A connection with no saved SYN and a smaller size is refused as `client_failed`, and counts as broken. Another user's is refused first, and counts for nothing.

**Cost.** One system call for each connection to a port. A second write after so short a first may wait for a delayed ACK, if the server has turned quick ones off.
A client that asks for segments of under 1,460 bytes is refused while its port answers with cookies, although it may have lost nothing. A tester found the same of a client with an `SO_RCVBUF` of 1,024. A connection in place is its programs' own, and is as exposed as any other.

**Test.** `TestAServerThatAnswersWithACookieGetsItsFirstByte` and `TestAPortRefusesOnlyACookieThatMayHaveSwallowedBytes` in `internal/agent/tunnel`. The second stands in for an older kernel with a client whose segment size is one step down.
