# A change of policy crashed busy agents (G1)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** `shufflefair settings --policy aalo` made busy agents panic with an index out of range.

**Cause.** Aalo has fewer queues than the default policy. Two things kept a queue's number from the old policy: a coflow that had no flow at the gate during the change, and a tenant that was over its allowance.

**Fix.** `Gate.Join` limits a coflow's queue to the present policy's, and `Gate.SetTerms` clears the allowances when the policy has none. This was mended before the review's tests arrived, and they passed unchanged. It costs nothing.

**Tests.** `TestAgentsSurviveAChangeOfPolicyWhileATenantIsOverItsAllowance` and `TestAgentsSurviveAChangeOfPolicyBetweenTwoWaves` in `test/e2e`.
`TestFlowsFinishWhateverSettingsChangeUnderThem` in `internal/sched/host` changes all settings at random.
