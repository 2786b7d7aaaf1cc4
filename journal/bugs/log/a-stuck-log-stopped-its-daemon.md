# A log that nobody read stopped its daemon (D4)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A member whose stderr blocked came to lead. Hosts got no leases and abandoned coflows never ended, while `/readyz` said `ready`.

**Cause.** Logging blocked, and a term logs before it starts its planner.

**Fix.** A daemon waits 20 ms for a line, and only if the log has taken all earlier ones. Up to 1 MiB of lines queue behind a stuck one. The rest are dropped, and the log says how many once it moves.

**Cost.** A crash loses the lines that are queued behind a slow log.

**Tests.** `TestOneStuckLogHarmsNobody` in `test/disks`, and `TestAStuckLogHoldsUpOneLineAndCountsWhatItDrops` in `internal/ops/cli`.
