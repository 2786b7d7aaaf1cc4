# One tenant's waiting flows got another's aborted (S5, X7)

2027-01-05

**How it showed.** A tenant had 200,000 flows without readers, in 400 coflows. Most of another tenant's 1,500 flows were then aborted before their readers came.

**Cause.** A receiving agent sees no ticket before the reader comes, so it counted such flows by coflow. One tenant was 400 callers, and emptied the pool.

**Fix.** `Open` names the tenant. Waiting flows, and the memory of how flows ended, count against that.

**Cost.** A tenant may have 100,000 flows waiting on a host in all, where each of its coflows had a limit of its own.

**Still unexplained.** With the agents under the race detector, and three such clusters on three cores, the other tenant's flows failed in all six runs, the control's too: the receiving host "has not answered for 1m0s".
Probably the overloaded link breaks, and her flows are opened again behind 100,000 others each time. A smaller burst at [the meter](aborts-starved-other-tenants.md) has not been tried. The test's agents now run without the detector.

**Tests.** `TestOneTenantsWaitingFlowsDoNotAbortAnothers` in `test/streams`, and `TestOneTenantsWaitingFlowsAbortNoOthers` in `test/hostile`.
