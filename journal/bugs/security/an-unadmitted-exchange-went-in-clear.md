# An exchange that was not admitted went in clear (EB1)

2027-01-09

**Found by.** An independent tester of [E2's fix](a-claim-passed-by-encrypt-payload.md).

**How it showed.** Every host had `encrypt_payload`, and a tap read a Flink job's rows. Its tenant had been at its limit for 5 s, or its JobManager's agent down.

**Cause.** Flink cannot wait for admission, so such an exchange got no ticket, and its readers used Flink's own connections.

**Fix.** Those partitions carry the tenant's standing ticket. They are claimed or tunnelled like any others, and so also scheduled. The JobManager renews that ticket as each job starts.

**Cost.** Such an exchange has the standing coflow's rank, where it used to pass no gate.

**Tests.** The step "a full queue" of `TestJobsFailOnlyWhenTheyShould` in `test/engines`.
