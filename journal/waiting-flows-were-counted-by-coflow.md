# One tenant's waiting flows got another's aborted (S5, X7)

2027-01-05

**How it showed.** A tenant had 200,000 flows without readers, in 400 coflows. Most of another tenant's 1,500 flows were then aborted before their readers came.

**Cause.** A receiving agent sees no ticket before the reader comes, so it counted such flows by coflow. One tenant was 400 callers, and emptied the pool.

**Fix.** `Open` names the tenant. Waiting flows, and the memory of how flows ended, count against that.

**Cost.** A tenant may have 100,000 flows waiting on a host in all, where each of its coflows had a limit of its own.

**Tests.** `TestOneTenantsWaitingFlowsDoNotAbortAnothers` in `test/streams`, and `TestOneTenantsWaitingFlowsAbortNoOthers` in `test/hostile`.
