# Each failover restarted the idle time-out (N11)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** While leaders changed more often than a coflow's idle time-out, which may be a day, the coflow was never abandoned.

**Cause.** A new leader started every coflow's idle time from zero. Being told of an old seal, and hearing the agents repeat their flows and acknowledgements, started it again too.

**Fix.** Checkpoints hold the idle time. A full report says how long the host has seen no flow of the coflow open, move or end, so that only real news restarts the time.
A new leader abandons nothing for 3 s, in which it hears those reports. Time with no leader does not count, so the time-out can only come late.

**Cost.** New fields in checkpoints and in full reports. A coflow that rests for a day adds about 50 rows to the log.

**Tests.** `TestAbandonedDespiteFailovers` in `test/blackbox`, and `TestTheIdleTimeRunsOnAcrossFailovers` in `internal/sched/plan`.
