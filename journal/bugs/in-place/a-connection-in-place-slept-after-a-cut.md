# A connection in place slept on after a cut (T9, A12)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** After a cut had healed, a connection in place stood still for up to 5 s.

**Cause.** TCP had backed off during the cut, and nothing undid that.

**Fix.** [An earlier change](../../decisions/promises-in-place.md#progress) mends it, and the review's test confirms that.

**Cost.** A socket with `IP_RECVERR` is still left to its own back-off.

**Tests.** `TestAConnectionInPlaceMovesSoonAfterACut` in `internal/agent/inplace`.
