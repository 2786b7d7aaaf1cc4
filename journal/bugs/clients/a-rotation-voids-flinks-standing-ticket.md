# Rotating a token fails a Flink job that runs on its standing ticket (QC13)

2027-01-09

**Found by** an independent tester of [EB1's fix](../security/an-unadmitted-exchange-went-in-clear.md), which caused it.

**How it showed.** An exchange had waited 5 s for admission. Its token was replaced and revoked before its readers connected, and the job failed with `bad_token`. With a restart strategy it cost one restart.

**Cause.** The standing ticket is fixed in the partitions' descriptors, and a revocation voids it. Readers have no token with which to get another.

**Open,** and with no test yet. A reader would have to ask the JobManager for the exchange's present ticket. EB1's fix stays, since clear text is worse than a restart.
