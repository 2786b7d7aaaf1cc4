# A passing fault failed a connector's registration for good (E4, E5)

2027-01-09

**Found by.** An independent tester for Flink, and a reviewer of the design for Dask.

**How it showed.** A Flink job failed if its JobManager's agent stood still for 14 s as it started (E4). It used up all its restarts if the token's file was empty for a moment (E5). That moment also failed a Dask shuffle.

**Cause.** Each connector registered once, and kept the outcome. Flink's looked at its 5 s only between calls, of which one can take 15 s, while Flink allows 10 s.

**Fix.** In Flink, a thread registers each exchange until it is admitted or its job ends. A partition gets the latest outcome, and a timer ends the wait for the first after 5 s.
The last sound token stays in use while its file is not, as in Spark. Dask waits 15 s for a sound token, and registers again if a worker asks after a failure.

**What remains.** Partitions that Flink deploys before a late admission [use the standing coflow](../security/an-unadmitted-exchange-went-in-clear.md). A dead master's coflows still stay for 24 hours, since [a shorter time fails sound jobs](../../decisions/connectors.md).

**Tests.** The steps "a paused agent" and "a replaced token" of `TestJobsFailOnlyWhenTheyShould` in `test/engines`.
