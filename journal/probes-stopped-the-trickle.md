# Connections in place stood still for seconds (T3, A4, T9, A12)

2027-01-05

**How it showed.** On a full port, waiting coflows stood still for up to 32 s with no fault. After a cut, a connection waited 5 s for TCP's back-off.

**Cause.** Each tiny grant repeated an ACK, which restarted the timer that sends the trickle. And nothing undid the back-off.

**Fix.** [An earlier change](promises-in-place.md#progress) mends both. The review's tests confirm that: the longest gap is 0.21 s, and 0.63 s with the largest window scales.

**Cost.** A socket with `IP_RECVERR` is still left to its own back-off.

**Tests,** in `internal/agent/inplace`. `TestEveryCoflowInPlaceMovesEachSecond`, `TestCoflowsInPlaceMoveWithoutALeader` and `TestAConnectionInPlaceMovesSoonAfterACut`.
