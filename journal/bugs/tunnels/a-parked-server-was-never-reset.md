# Closing a parked connection did not reset its server (T19)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** After a pool had closed, its servers kept their connections for five minutes.

**Cause.** A parked connection has no flow, so nothing told the exit.

**Fix.** The entrance sends `Hangup`, a message that needs no coflow. If a broken link loses it, the exit still lets the connection expire.

**Cost.** A new kind of message between agents.

**Tests.** `TestClosingAParkedConnectionResetsItsServer` and `TestAnOrderToCloseAParkedConnectionResetsItsServer` in `internal/agent/tunnel`.
