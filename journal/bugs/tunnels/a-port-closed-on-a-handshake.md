# A port closed on a handshake (K95)

2027-01-06

**Found by.** A tester of the clients.

**How it showed.** A client with `TCP_QUICKACK=0`, as HAProxy's `tcp-smart-connect` sets it, connects to a tunnel or a pool just before the seal, writes and closes. No call failed, the server got nothing, and the coflow completed.
So did a coflow whose client sent its bytes and its FIN in one segment, and then a reset, before the agent had checked its user.

**Cause.** Such a client counts as connected while it keeps the last ACK of the handshake for its first bytes. The connection is not in the port's backlog yet, and a port closed as soon as that was empty. The survivor judged ports in the same way.
In the second case the port's filter dropped the FIN with its bytes, and the connection passed for one that had brought none.

**Fix.** A port that closes stops answering SYNs, asks `sock_diag` for its handshakes, and waits for those that are not known to be another user's. One that has not ended after 5 s counts as broken.
The survivor takes a port with a handshake for one in use. A connection of an unknown user counts as broken if its socket has dropped any segment.

**Cost.** The kernel walks its whole table of connections for the list, which takes about 3 ms with 524,288 buckets and few sockets, 60 ms with 384,000 sockets, and a second with 800,000 in their handshakes.
A connection to a `once` port starts that much later, unless [the port's guard spares it the walk](other-sockets-held-up-a-port-for-one.md) (K111). Ports that close together share a walk. A pool's port has been treated alike [since K133](a-pool-dropped-bytes-that-no-client-took.md).
A client that connects, half-closes with no byte and resets, all before its check, now counts as broken.

**What is left (T190).** The kernel keeps nothing of a handshake that it has answered with a SYN cookie, or that its client has reset. Such a client, if none of its segments but the SYN has been let in, cannot be told from one that never connected. [A count of the port's answers](a-forgotten-handshake-left-no-trace.md) has since mended most of that.

**Test.** `TestAPortThatClosesWaitsForHandshakes`, `TestAHandshakeThatIsCutOffFailsItsCoflow` and `TestBytesThatWereDroppedWithTheirFINCountAsLost` in `internal/agent/tunnel`.
