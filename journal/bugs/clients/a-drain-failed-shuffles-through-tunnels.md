# A drain failed shuffles through tunnels (E6)

2027-01-09

**Found by.** An independent tester, in Dask. The test for it showed the same in Flink.

**How it showed.** `host drain` failed a running job with `draining`. In place, and in Spark, jobs ran on.

**Cause.** A drain refuses new tunnels, so that programs choose another host. An engine's task cannot. Only pools were exempt.

**Fix.** The connectors ask with `?despite_drain=true`. If the exit refuses, the entrance dials again and says that it insists. The server has not been dialled by then.
Saying so at once would break every such tunnel to an agent of protocol 12, and so would a new field of the request.

We rejected three other ways. Waiting for the drain's end would deadlock with `drain --wait`. Sparing older coflows misses a running job's next shuffle. Sparing all tunnels with `once` would stop a drain from refusing blocks.

**Cost.** One more round trip for each tunnel to a draining host. As with Spark, the operator must retire the host's worker for a drain to end for good.

**Tests.** `TestAnEnginesTunnelPassesADrainAtBothEnds` in `internal/agent/tunnel`, and the step "a drain" of `TestJobsFailOnlyWhenTheyShould` in `test/engines`.
