# A client wrote on after its server had closed (K93)

2027-01-06

**Found by.** A tester of the clients.

**How it showed.** The server of a pooled connection answered and closed. Its client had yet to read that answer, and wrote 50,000 more bytes under the same coflow. Nobody read them, and the coflow completed.

**Cause.** The exit ends a binding when its server closes. The entrance then fixed the client's last byte at once, although the owner had given no order and the socket stayed open.

**Fix.** Such a binding counts as whole only if its owner's order puts all later bytes elsewhere, or if the client has written nothing more when the agent resets its socket. Until then the entrance gives its exit no account of it.

**What is left.** The agent's last look and its reset are two system calls. A write that falls between them is lost unseen, and its program gets a reset in place of an answer. Linux has no call that does both, and a reset socket keeps no count. That is K100, [most of which has been mended since](a-write-fell-between-a-look-and-a-reset.md).

**Cost.** If an entrance is killed after a server's close and before the park, its coflow fails.

**Test.** `TestBytesThatFollowAServersCloseBelongToTheirCoflow` in `internal/agent/tunnel`.
