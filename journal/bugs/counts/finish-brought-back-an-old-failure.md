# After an upgrade, a leader believed an older one's record of a failure (VF4)

2027-01-09

**Found by.** An independent tester of [AB5's second fix](../../decisions/verdicts-in-an-unfinished-upgrade.md).

**How it showed.** Attempt 2 failed under a leader of 0.3.0. After `upgrade finish` and the leader's restart, the coflow completed during attempt 1.

**Cause.** The leader's caution hung on the cluster's protocol, but the coflow's records were still the older ones.

**Fix.** `finish` marks every active coflow, and each keeps the older rules until it ends. Saving their retries anew is gone.

**Test.** `TestACoflowFromBeforeTheUpgradeKeepsItsRules` in `internal/sched/plan`.
