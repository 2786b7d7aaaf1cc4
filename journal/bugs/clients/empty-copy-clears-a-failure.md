# An empty copy clears a failed one (GB5)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it showed.** In Go, a failed copy followed by an empty io.Copy ends cleanly and completes, if the job returns nil. That holds in place and through tunnels.

**Control,** which passes: no empty copy.

**Cause.** A copy of no bytes counted as a last write that had succeeded.

**Fix.** It [counts for nothing](more-ways-to-a-short-clean-end.md).

**Test.** `TestGosCloseWriteDoesNotEndAStreamThatWasCutShort`.
