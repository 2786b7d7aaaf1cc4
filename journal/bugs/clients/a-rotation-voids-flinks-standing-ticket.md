# Rotating a token fails a Flink job that runs on its standing ticket (QC13)

2027-01-09

**Found by** an independent tester of [EB1's fix](../security/an-unadmitted-exchange-went-in-clear.md), which caused it.

**How it showed.** An exchange had waited 5 s for admission. Its token was replaced and revoked before its readers connected, and the job failed with `bad_token`. With a restart strategy it cost one restart.

**Cause.** The standing ticket is fixed in the partitions' descriptors, and a revocation voids it. Readers have no token with which to get another.

**Fix.** Such a descriptor has no ticket. A reader asks the JobManager when it connects, and again after a refusal. It gets the exchange's own ticket if that has been admitted since, and otherwise the present standing one.
Flink gives a shuffle service no call to the JobManager, so the question goes as a task's global aggregate. Binding the ticket when descriptors are serialised was not built: Flink caches them for later waves of readers.

**Cost.** One more field of Flink's is read by reflection. A read that is under way on the revoked token's standing ticket still breaks, as a revocation promises.

**Test.** `TestJobsFailOnlyWhenTheyShould/flink/a_rotated_token`.
