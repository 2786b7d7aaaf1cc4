# A job outlived its coflow's cancellation (E7)

2027-01-09

**Found by.** An independent tester, in Flink. The test for it showed the same in Dask.

**How it showed.** An operator cancelled an active coflow whose bytes had all been read, and its job succeeded.

**Cause.** Only a reset connection told the engine of a cancellation.

**Fix.** Flink's JobManager watches each coflow, and cancels the job. It takes the job's gateway from a private field, since a shuffle master has no public way.
Dask seals within its barrier, rather than after it, and fails the barrier if the seal meets a cancelled coflow.

**Cost.** Flink keeps a thread and a long poll for each exchange. Dask's barrier waits for a commit, and for 2 s in an outage. Neither was measured.
A job can still succeed if it ends before its master can hear of the cancellation. Its result is then right. Waiting for certainty would stop all jobs in an outage.

**Two leads of the design review.** Recovery of batch jobs was already refused at the start. The master now also tells Flink that it cannot take snapshots, which Flink checks for each job.
The listener of a job's status cannot be left out either. In Flink 2.3's compiled code it is called on the thread that changes the status, within that change, so it cannot come late.

**T322.** A killed writer's clean close misleads no connector. All three engines frame their messages, and Dask and Flink seal only after their engine's success.
Spark alone seals without that word, if a stage has had no task for 5 s, and then leaves the verdict to the agents.

**Tests.** The step "a late cancel" of `TestJobsFailOnlyWhenTheyShould` in `test/engines`. `TestConnectors` kills a worker in mid-shuffle.
