# U11: A skipped urgent byte counted as read

2027-01-09

**Found by.** An independent reader of blocks.

**How it showed.** A coflow in place completed although its server had never read a byte that was sent with `MSG_OOB`.

**Cause.** TCP moves its mark of what was read past that byte, whether or not the program has fetched it.

**Fix.** The kernel notes an urgent segment either way. The coflow is then unverified, and a block fails, as it does through a tunnel.

**Cost.** That holds even if the byte was read, and for the connection's later claims.

**Tests.** `TestASkippedUrgentByteMakesNoCompleteCoflow` in `internal/agent/inplace`.
