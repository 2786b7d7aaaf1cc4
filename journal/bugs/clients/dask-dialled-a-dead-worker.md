# YE2: Dask stood still after a worker's death

2027-01-10

**Found by.** A tester of the clients and connectors.

**How it showed.** A worker was killed during a shuffle in place, and the job stood still for Dask's whole time-out of a connect.

**Cause.** Closing a run waits for its sends. Dask's own pool drops its dials to a worker that has left, and the connector's went on.

**Fix.** Closing a run first cancels the connections that it is opening.

**Test.** `test_a_run_that_closes_does_not_wait_for_a_dead_peer`.
