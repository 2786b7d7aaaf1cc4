# A client wrote on after its pool had closed (K99)

2027-01-06

**Found by.** A tester of the clients, who tried to break [K93's fix](a-client-wrote-on-after-its-server-had-closed.md).

**How it showed.** A pool's own connection closed, or it was sent a malformed order. Its client then wrote 5,000 more bytes, which nobody read, and the coflow completed.

**Cause.** The agent ended the binding as if its owner had asked for that, and the socket stayed open for up to a second.

**Fix.** Such a binding is checked as in K93.

**Cost.** The same as K93's.

**Test.** `TestBytesThatFollowAPoolsCloseBelongToTheirCoflow` in `internal/agent/tunnel`.
