# An ended coflow reset a connection that had moved on (A85)

2027-01-05

**Found by.** The outside audit.

**How it showed.** In the outside audit, a pooled connection was moved from one coflow to the next while its server rested. The first coflow failed because of another connection.
The server then read every byte of both, and neither program saw an error. But the second coflow failed, with a reason that read as if it had ended itself.

**Cause.** The end of any open binding's coflow reset the connection. Linux still hands out the bytes that are in a socket, but the agent can no longer see them read.

**Fix.** An end that has handed over all of a binding's bytes, and has a later binding, ignores the end of the earlier one's coflow. Each end decides for itself, and one that lacks bytes still resets the connection, so no gap can arise.
The reason then says that the connection was reset for one of the coflows that it was carrying. Its owner is told `coflow_closed`, and no longer `peer_unreachable` if the exit heard of the end first.

**Cost.** A program that reads the last bytes of a cancelled coflow is no longer reset afterwards, if its connection has moved on.

**Tests.** `TestTheEndOfAConnectionsEarlierCoflowSparesTheNext` and `TestTheEndOfAConnectionsEarlierCoflowResetsItWithBytesUnderWay` in `internal/agent/tunnel`.
