# Restarts of the coordinators suspended the queue's limit (C114)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** With `queue-for` at 20 s and a rolling restart every 15 s, a coflow was still queued after 100 s.

**Cause.** A member's start [counts as a jump of the wall clock](../log/a-jump-of-the-clock-shortened-a-limit.md), after which nothing expires for a whole limit.

**Fix.** A registration bears each member's monotonic clock, which outlasts a restart. Queued coflows now expire whenever that clock agrees with the wall clock. Only a leader whose machine has rebooted, or had not been heard at the registration, still waits. Ended coflows are still kept for longer after a start, which harms nobody.

**Cost.** None.

**Test.** `TestARestartDoesNotLengthenTheQueuesLimit` in `internal/coordinator`.
