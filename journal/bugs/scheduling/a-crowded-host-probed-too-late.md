# A crowded host probed too late for a slow path (G6)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** With over 256 flows at a host, a round trip or a pause of 450 ms stalled coflows for 1.05 s.

**Cause.** To save messages, such a host left out the first probe of a coflow with one flow. That left 400 ms of the promised second for the path.

**Fix.** The exception is gone. The longest stall in the test is now 0.85 s.

**Cost.** A crowded host probes each starved coflow every 0.4 s, and not every 0.6 s.

**Test.** `TestProgressOfManyCoflowsBehindASlowPath` in `internal/lab/sim`.
