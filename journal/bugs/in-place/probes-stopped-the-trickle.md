# Connections in place stood still for seconds (T3, A4)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** On a full port, waiting coflows stood still for up to 32 s with no fault.

**Cause.** Each tiny grant repeated an ACK, which restarted the timer that sends the trickle.

**Fix.** [An earlier change](../../decisions/promises-in-place.md#progress) mends it. The review's tests confirm that: the longest gap is 0.21 s, and 0.63 s with the largest window scales.

**Cost.** None beyond that change.

**Tests,** in `internal/agent/inplace`. `TestEveryCoflowInPlaceMovesEachSecond` and `TestCoflowsInPlaceMoveWithoutALeader`.
