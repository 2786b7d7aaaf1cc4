# A final count lacked marks that did not fit a report (N96)

2027-01-05

**Found by.** An independent reader.

**How it showed.** A sender had over 32,768 marks of aborted attempts to repeat to a new leader. The coflow completed with 32,813,000 of its 33,200,000 bytes. An independent reader found this beside [the fix of N72](a-final-count-lacked-marks-that-waited.md).

**Cause.** A coflow waited for marks only if their tenant was at its rate. A host did not name a tenant whose marks had merely found the report full.

**Fix.** It now names those too. Another tenant's marks can fill a report, so the wait must be short: the leader looks again as soon as a host has told its last mark, and no longer once a second.

**Cost.** Such a coflow completes with a later report. Marks leave in order, 32,768 in a report. No format has changed.

**Tests.** `TestAFinalCountHasTheMarksThatDidNotFitAReport` in `sched/host`, and `TestACoflowCompletesWithTheLastOfItsMarks` in `sched/plan`.
