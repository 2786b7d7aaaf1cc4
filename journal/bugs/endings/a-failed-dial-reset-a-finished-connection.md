# A failed dial reset a pooled connection that had all its bytes (T23, A17)

2027-01-05

**Found by.** The black-box audit.

**How it showed.** Once [a broken connection failed its coflow](a-lost-upload-made-a-complete-coflow.md), the black-box audit found a coflow that had failed although both its programs succeeded.
The link between their agents had been refused for a second, while the last byte lay in the reader's socket.

**Cause.** A failed dial reset every pooled connection to that host, so that owners could try another way at once. That helps only an owner that is waiting. The reader could still take its last byte, but nobody could see it do so.

**Fix.** A failed dial spares a connection whose client has bytes left to read, and one that has been parked with bytes under way. Their flows resume with the link. Each later failed dial looks at them again.
The audit then met the same with a connection that had been moved on. Its program waits, so it is spared for 5 s, or for the move's patience if that is less. Then only its client's socket is reset, and its owner told.
The earlier bindings need no socket once the client is done with them. They wait for the link as other tunnels do, so only the coflow that the connection was moved to fails.

**Cost.** If the far agent is dead, a client with unread bytes learns of that one dial later, after it has read them. A parked connection with bytes under way holds its coflow for up to a minute. The owner of a moved one learns up to 5 s later, and the connection keeps its place in the quota for up to a minute.

**Tests.** `TestAFailedDialSparesAPooledConnectionThatNobodyWaitsFor`, `TestAFailedDialSparesAMovedConnectionForAWhile` and `TestALongCutSparesTheCoflowThatAConnectionWasMovedFrom` in `internal/agent/tunnel`.
