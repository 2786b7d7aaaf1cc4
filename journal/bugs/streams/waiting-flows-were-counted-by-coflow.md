# One tenant's waiting flows got another's aborted (S5, X7)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A tenant had 200,000 flows without readers, in 400 coflows. Most of another tenant's 1,500 flows were then aborted before their readers came.

**Cause.** A receiving agent sees no ticket before the reader comes, so it counted such flows by coflow. One tenant was 400 callers, and emptied the pool.

**Fix.** `Open` names the tenant. Waiting flows, and the memory of how flows ended, count against that.

**Cost.** A tenant may have 100,000 flows waiting on a host in all, where each of its coflows had a limit of its own.

**Under the race detector.** With the agents built that way, and several such clusters on two or three cores, the other tenant's flows fail, the control's too: the receiving host "has not answered for 1m0s".
An independent reader saw the same at `089a240`, so [the meter](aborts-starved-other-tenants.md) is not the cause. The starved agent does not read its link for 1.5 s, and the kernel gives the link up. All flows are then opened again,
which starves it further, until even handshakes time out. The review had run this test without the detector, and its agents now always do.

**Tests.** `TestOneTenantsWaitingFlowsDoNotAbortAnothers` in `test/streams`, and `TestOneTenantsWaitingFlowsAbortNoOthers` in `test/hostile`.
