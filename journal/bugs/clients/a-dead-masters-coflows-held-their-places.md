# U19: A dead Dask or Flink master's coflows held their places for a day

2027-01-09

**Found by** an independent reader of the documents, which admitted it.

**How it showed.** Each crash of a master took places from its tenant for 24 hours.

**Cause.** A shuffle may rest for hours, and only movement deferred the idle time-out. So the connectors asked for the longest one.

**Fix.** A master says every 30 s that it still needs its coflows, and their time-out is 10 minutes, as Spark's is. An older leader would skip that word, so the agent shortens the time-out only once its directory shows protocol 13. A sealed coflow cannot be kept alive.
The agent could instead have cancelled when a master's connection closed. That misses the death of the master's host, and was not built.

**Cost.** A living master that has no agent, or no good token, for 10 minutes loses its idle coflows. An independent tester showed the same for a Dask scheduler whose host is cut off from the coordinators for that long. That is GF5, and its job had worked in 0.3.0.

**GF5 in Dask is fixed.** A worker whose ticket is refused asks again. If the coflow has ended and was not cancelled, the run goes on in the standing one. The scheduler remembers a cancellation, which the coordinators forget after five minutes.
We staged a cut of the master's host with a time-out of 6 s. The jobs gave the right result, in place and through tunnels. The test is `test_a_run_outlives_its_coflow_unless_that_was_cancelled`.

**QJ3.** An independent tester showed that a shuffle then went on if its cancelled coflow was forgotten before the next keep-alive. A forgotten coflow now counts as abandoned only after ten minutes without one.
A cancellation can still be missed if it is made and forgotten within so long a cut. The test is `test_a_run_outlives_a_forgotten_coflow_only_if_that_can_have_timed_out`.

**In Flink we undid the fix.** We built [the same recovery](a-dead-masters-coflows-held-their-places.patch), and one of three staged jobs failed. We had assumed that an agent refuses an ended coflow's ticket. But it can open a tunnel first, and learn of the end just afterwards. Dask then sends again, while Flink fails a task, and by default its job.
A lost job is worse than places that an operator can free, so a dead JobManager's coflows wait for 24 hours again. That is open as part of U19. It has no test, which would have to wait for over ten minutes.

**Still open.** Spark's new stages wait out an outage if the driver's agent has no quota. A fallback on the standing ticket was not built again, since those of Dask and Flink each caused a failure. `TestAMasterWithNoQuotaGetsATicketInAnOutage` is expected to fail.

**Tests.** `TestOnlyItsOwnMasterKeepsAnIdleCoflowAlive` in `homes`, and `test_a_scheduler_keeps_its_coflow_alive` for Dask.
