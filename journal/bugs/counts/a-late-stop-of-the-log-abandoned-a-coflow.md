# A log that stopped just before a time-out abandoned the coflow (S47)

2027-01-09

**Found by.** A tester of [S43's fix](full-disks-abandoned-a-finished-job.md).

**How it showed.** The disks filled in the last 6 s of a coflow's idle time-out, and its seal was overtaken by its abandonment.

**Cause.** The leader needs 4 s to notice that the log has stopped.

**Fix.** A coflow with no seal gets a checkpoint when its time-out ends, and fails only 7 s later. By then a stop has shown itself, and the idle time stands still.

**Cost.** Such a coflow is abandoned 7 s later.

**Test.** `TestALogThatStopsJustBeforeTheIdleTimeOutAbandonsNoCoflow` in `internal/sched/plan`.
