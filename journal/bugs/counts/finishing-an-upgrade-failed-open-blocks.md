# Finishing an upgrade failed or hung open blocks (OE1)

2027-01-09

**Found by.** An independent tester of the operator's tools.

**How it showed.** A block ran between two upgraded hosts. A third host was upgraded or was down, and `upgrade finish` ran. The block then ended unverified, or waited for that host.

**Cause.** [AB5's first fix](an-unlisted-entrance-outlasted-the-upgrade.md) made any host an entrance of every open coflow, whoever had signed its tickets.

**Fix.** `finish` only marks those coflows. A leader that has itself seen all of a coflow's tickets [goes by them](../../decisions/verdicts-in-an-unfinished-upgrade.md).

**Cost.** One more field in a snapshot. A block that is open across both `finish` and a failover still hears from every host.

**Test.** `TestASealBeforeTheUpgradeWaitsForAHostThatIsCutOff` and `TestALaterLeaderAsksEveryHostOfOlderTickets` in `internal/sched/plan`.
