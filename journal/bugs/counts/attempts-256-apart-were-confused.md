# Attempts that differed by 256 failed their coflow (N8)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** Attempts 0 and 256 of one flow went to two hosts, and the coflow failed with "attempt 256 of flow 0 was received by both".

**Cause.** To save memory, the leader kept only the lowest 8 bits of each flow's attempt.

**Fix.** It keeps all 32, but only for the blocks of 16 flows that have had a retry.

**Cost.** 64 bytes for each such block.

**Tests.** `TestARetryMayHaveAnyHigherAttempt` in `test/blackbox`, and `TestAttemptsAreToldApartInFull` in `internal/sched/plan`.
