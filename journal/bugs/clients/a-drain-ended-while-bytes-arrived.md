# A drain ended while bytes still arrived (K7)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** `host drain --wait` exited 0 for a host that was cut off from the coordinators, or that had a flow on a standing ticket. The guide's next command then broke the flow.

**Cause.** The command took silence for idleness, and the leader counted only the flows of registered coflows that it had heard of.

**Fix.** Each report says how many coflows have a flow open on the host, and whether its agent has heard of the drain. The command waits until a fresh report says none, and yes. It waits for a silent host until that has expired.

**Cost.** Reports have two more fields, and the API's `Host` has `drained`. A dead host must be removed without `--wait`. A drain also waits for idle connections that are scheduled in place, such as those that Spark keeps for five minutes.

**Tests.** `TestADrainWaitsForFlowsThatTheLeaderDoesNotSee` in `test/e2e`.
