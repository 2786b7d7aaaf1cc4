# A resting coflow kept the old policy's threshold (G9)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A coflow had no flow at a gate while the policy changed from `fair` to the default. Its later flows stayed in the top queue however much they moved, until a leader placed the coflow. None does at the floor, or for a standing coflow.

**Cause.** A relative of [G1](a-change-of-policy-crashed-agents.md): the coflow kept the count at which it would leave its queue, and under `fair` that is never.

**Fix.** `Gate.Join` works that count out again. It costs nothing.

**Tests.** `TestACoflowThatIsBetweenFlowsGetsTheNewPolicysThresholds` in `internal/sched/host`.
