# ZE8: A stopped engine left its coflows in the queue

2027-01-10

**Found by.** A tester of the clients and connectors.

**How it showed.** A job that waited for admission was cancelled, and its engine stopped in good order. Its coflow was admitted later, and kept the tenant's next job out.

**Cause.** Spark and Dask both ended a coflow only after its admission.

**Fix.** Both stop asking, wait for the registration that is under way, and cancel by name. Dask does so too when a run moves to the standing coflow.

**Tests.** `aQueuedCoflowLeavesWithItsFailedStageOrItsApplication` and `test_a_queued_coflow_leaves_with_its_scheduler`.
