# One coflow's failure failed the next (T24)

2027-01-05

**Found by.** The outside audit.

**How it showed.** In a run of the outside audit, a coflow failed as `stale` with no fault near it. Its pooled connection had last been in a coflow that failed.

**Cause.** A coflow can end after a client's last read, and before the exit has heard of it. The exit then resets the connection, while the entrance parks it. The next move lost its request.

**Fix.** The exit sends `Hangup`, and the entrance ends the connection as `stale` as soon as it is parked.

**Cost.** One message for each pooled connection that a coflow's end resets. A move that crosses that message still fails its coflow, as does any move to a connection whose server has gone.

**Tests.** `TestAnOwnerIsToldWhenACoflowsEndResetsOnlyTheExit` in `internal/agent/tunnel`.
