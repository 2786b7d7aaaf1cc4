# A connection in place got a third of its share (A3)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** On a port that other tenants filled, a connection got 24 MB in a minute, and was due 67.

**Cause.** The slice reserves only for bytes that a flow has. A connection shows its gate 3 ms of the port at a time, and never said that it had more.

**Fix.** Its flow says so whenever the socket holds further bytes of the claim for which the peer has room.

**Cost.** None.

**Tests,** in `internal/agent/inplace`. `TestASqueezedConnectionGetsItsTenantsShare`, and the audit's story `in-place-squeezed`.
