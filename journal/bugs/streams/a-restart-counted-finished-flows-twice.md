# A restart counted finished flows twice (C69)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** A host had received 1.1 million flows of active coflows. After a restart of its agent, all new flows of that tenant were refused as too many to remember.

**Cause.** The new agent restored each acknowledgement from its disk, and logged it again when the reader repeated it.

**Fix.** It keeps the set of the flows that it has restored, and logs no second acknowledgement of them. That at first left out retries, which [a tester found](a-restart-counted-retries-twice.md).

**Cost.** A few ranges for each coflow. The same tester saw a running flow stand still for 4 s after that restart, while the agent read its file and the client repeated its confirmations. That is C90, and is still open.

**Test.** `TestFlowsThatAreConfirmedAgainAfterARestartCountOnce` in `internal/sched/host`.
