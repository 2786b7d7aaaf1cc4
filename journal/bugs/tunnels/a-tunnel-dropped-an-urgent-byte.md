# A tunnel dropped an urgent byte (K90)

2027-01-06

**Found by.** A tester of the clients.

**How it showed.** A client sent a byte with `MSG_OOB` to a server with `SO_OOBINLINE`. The server read the stream without it, and a clean end. The coflow completed.

**Cause.** The agent's plain read skips such a byte.

**Fix.** The relay asks the kernel before each read, and breaks the connection with a reason if urgent data has come. A flow has no way to mark a byte, and passing it on unmarked would corrupt the stream of every server that lacks that option.

**Cost.** One more system call for each read of a program's socket, which was not measured. A program that sends urgent bytes as a heartbeat used to work, and must now connect in place. Only Linux makes the check.

**Test.** `TestUrgentDataBreaksATunnel` in `internal/agent/tunnel`.
