# Flows timed out while they waited at the meter (S20)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** After one broken link or restart, flows failed with "the host at the flow's other end is gone", though both hosts were well. It took 19,000 flows for each Mbps of the port, or fewer beside another tenant's flood.

**Cause.** [The meter](aborts-starved-other-tenants.md) gives opens a quarter of the port. Both ends' time-outs ran on while a flow waited there to be opened again.

**Fix.** A flow does not time out while others of its coflow are still coming back from the same host. Coflows take turns at the meter, so each sees some come back, and no tenant can prolong another's wait.

**Cost.** The error for a flow that really is lost may come up to 10 s after the last of the others has come back.

**Tests.** `TestNoFlowTimesOutWhileItsCoflowIsBeingOpenedAgain` in `internal/sched/host`.
