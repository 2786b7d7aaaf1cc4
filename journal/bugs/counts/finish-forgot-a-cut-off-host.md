# Finishing an upgrade ended the wait for a cut-off host (VF5)

2027-01-09

**Found by.** An independent tester of [AB5's second fix](../../decisions/verdicts-in-an-unfinished-upgrade.md).

**How it showed.** A cut-off host ran a lower attempt, or had answered an older leader with no fence. After `upgrade finish` the coflow completed without it.

**Cause.** That of [VF4](finish-brought-back-an-old-failure.md). We had also meant `finish` as the operator's way out of waiting for a dead host.

**Fix.** VF4's.

**Cost.** A coflow that was open at `finish` waits for a silent host until that is removed.

**Test.** `TestACoflowFromBeforeTheUpgradeKeepsItsRules` in `internal/sched/plan`.
