# EE3: A barrier that was held in an outage passed for Dask's next run

2027-01-09

**Found by** an independent tester.

**How it showed.** With no coordinator, a worker died just after a shuffle's barrier. The job failed with `No active shuffle`.

**Cause.** The connector holds the barrier for up to 2 s, to hear of a cancellation. The shuffle restarted meanwhile, and the worker took the old task for the new one.

**Fix.** The wait ends as soon as Dask drops the run, so the task ends as it would without the connector.
We first had the task rescheduled after the wait. The tester's case still failed: that makes Dask forget the new run, but not its finished transfers.

**Test.** `test_a_barrier_does_not_outlast_its_run`.
