# OC4: An expired host passed for drained

2027-01-09

**Found by.** An independent tester.

**How it showed.** `host drain --wait` exited 0 when a host that was cut off from the coordinators expired, although its flow still moved.

**Cause.** The command took expiry for proof that the host was gone.

**Fix.** It waits for the host's own word. For a dead host it fails at its time-out, and says to remove the host without waiting.

**Tests.** `TestAnExpiredHostIsNotTakenForDrained` in `test/e2e`.
