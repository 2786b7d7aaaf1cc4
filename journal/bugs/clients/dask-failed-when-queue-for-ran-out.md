# EE6: A Dask shuffle failed when `queue-for` ran out

2027-01-09

**Found by** an independent tester.

**How it showed.** With `queue-for` at 20 s, a shuffle that had to wait 35 s failed with `coflow_closed`.

**Cause.** The scheduler repeated a name whose coflow had ended.

**Fix.** It takes a new name, as Flink does, until it has waited for 10 minutes.

**Test.** `test_a_shuffle_outlasts_its_time_in_the_queue`.
