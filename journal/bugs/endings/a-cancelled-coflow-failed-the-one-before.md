# A cancelled coflow failed the one before it (A40)

2027-01-05

**Found by.** The outside audit.

**How it showed.** A pooled connection was moved from one coflow to the next, and the server read the first one's last byte. The next coflow was cancelled just then, and the first failed.

**Cause.** The failure of any binding ended all of its connection's bindings at once, before the exit had looked again at what its program had read.

**Fix.** One rule serves both ends, and [a cut](a-failed-dial-reset-a-finished-connection.md) too. When a binding fails, the agent notes what its program has read and written, and resets the socket.
Earlier bindings then go on without it. Each ends well if its program was done with it, and is a loss if not. Only after them are the connection's other flows aborted.

**Cost.** The far program is reset only once the earlier bindings are over, which may be when it has read their bytes.

**Tests.** `TestTheEndOfAConnectionsNextCoflowSparesOneWhoseBytesWereRead` and `TestTheEndOfAConnectionsNextCoflowHidesNoUnreadByte` in `internal/agent/tunnel`.
