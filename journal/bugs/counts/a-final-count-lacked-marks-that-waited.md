# A final count lacked marks that waited for their rate (N72)

2027-01-05

**Found by.** An independent reader.

**How it showed.** A receiver lost its disk with 2,000 flows open, and the job sent others. The coflow completed with 1,114,000 bytes of the 2,040,000 that had been read. An independent reader found this in [the fix of N71](one-tenant-could-flood-the-leader-with-marks.md).

**Cause.** A report used to have its marks together with its acknowledgements. Now marks may wait for their tenant's rate, and acknowledgements overtake them. Nothing stands in for the mark of an aborted attempt whose receiver has died or restarted.
A coflow of tunnels waited for such marks, and one of streams did not.

**Fix.** A coflow of streams also waits, while a host says that it has more to tell of that coflow and that its tenant is at its rate. It waits for 10 s at most, since that host may die, or never catch up.

**What is left.** The leader does not wait for a host that has yet to report at all since an attempt was aborted, and never did. A tenant whose marks are over 10 s late (N33) can still get a short count.

**Cost.** Such a coflow completes with its last mark ([at first, up to a second later](a-final-count-lacked-marks-that-did-not-fit.md)). No other is affected, and no format has changed.

**Tests.** `TestAFinalCountHasTheMarksThatWaitedForTheirRate` in `sched/host`, and `TestACoflowWaitsOnlyAWhileAndOnlyForItsOwnMarks` in `sched/plan`.
