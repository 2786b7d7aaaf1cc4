# U19: A dead Dask or Flink master's coflows held their places for a day

2027-01-09

**Found by** an independent reader of the documents, which admitted it.

**How it showed.** Each crash of a master took places from its tenant for 24 hours.

**Cause.** A shuffle may rest for hours, and only movement deferred the idle time-out. So the connectors asked for the longest one.

**Fix.** A master says every 30 s that it still needs its coflows, and their time-out is 10 minutes, as Spark's is. An older leader would skip that word, so the agent shortens the time-out only once its directory shows protocol 13. A sealed coflow cannot be kept alive.
The agent could instead have cancelled when a master's connection closed. That misses the death of the master's host, and was not built.

**Cost.** A living master that has no agent, or no good token, for 10 minutes loses its idle coflows. An independent tester showed the same for a Dask scheduler whose host is cut off from the coordinators for that long. That is open as GF5, with no test.

**Still open.** Spark's new stages wait out an outage if the driver's agent has no quota. A fallback on the standing ticket was not built again, since those of Dask and Flink each caused a failure. `TestAMasterWithNoQuotaGetsATicketInAnOutage` is expected to fail.

**Tests.** `TestOnlyItsOwnMasterKeepsAnIdleCoflowAlive` in `homes`, and `test_a_scheduler_keeps_its_coflow_alive` for Dask.
