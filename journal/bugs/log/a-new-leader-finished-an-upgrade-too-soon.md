# OC5: A new leader finished an upgrade past an old agent

2027-01-09

**Found by.** An independent tester.

**How it showed.** Just after an outage, `upgrade finish` succeeded while an agent still ran 0.3.0.

**Cause.** The check skips absent agents, and to a new leader every agent is absent until it reports.

**Fix.** For its first 20 s, a leader refuses while any host that has not expired has yet to say which release it runs.

**Tests.** `TestANewLeaderFinishesNoUpgradeBeforeItsHostsCouldReport` in `internal/coordinator`.
