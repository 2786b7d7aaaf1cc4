# A new leader showed an old count while a host was late (C132, U8)

2027-01-09

**Found by.** A tester of the core.

**How it showed.** The leader's disk hung for 4 s. The only host that knew the count was paused for its successor's first 6 s, and that showed 0 of 400,000 bytes.

**Cause.** A new leader waited one second for hosts, since nothing told it whether the log was current.

**First fix.** A lease says when its leader's checkpoints are over a second behind. Hosts repeat that to the next leader, which then waits up to 10 s for every host whose agent has ever run.

**Cost.** If such a host is dead, calls about older coflows and late redemptions wait for those 10 s. The first version waited a minute, and also warned in each term's first second. An independent tester showed that a rolling restart with one stopped host then held calls for 59 s (VB11).

That warning was lost if no host that had it reached the new leader within a second, if two failovers came within a second, or if the planner had stalled and sent only renewals.

**Second fix.** [A new leader knows, or waits](../../decisions/a-new-leader-knows-or-waits.md), which also has the cost and what is left.

**Tests.** `TestANewLeaderWaitsForALateHostIfTheLastCouldNotSave` and `TestANewLeaderThatHearsNoHostShowsNoOldCount` in `test/disks`, `TestANewLeaderWaitsForAHostThatLeftWhileThePlannerStalled` in `coordinator`, and `inherited_test.go` in `sched/plan`.
`TestANewLeaderThatHearsNoHostForLongShowsNoOldCount` shows what is left.

**A hole in the second fix (VC2).** An independent tester cut a bystander off for 8 s, and then made the leader's disk fail. The bystander reached the next leader first, and said that the counts had been current. That showed 0 of 400,000 bytes after a second.
An absent host now has no say, and hosts whose leases have expired count only as a majority. `TestANewLeaderWaitsForASilentHostUnlessItKnowsThatCountsWereCurrent` has both cases.

**Another (VC4).** The same tester put a term of 0.3 s, which heard no host, between the lagging leader and the next. That one ignored warnings from before its predecessor, and showed 0 after 10 s.
A warning now stands until some host has heard a later leader call the counts current. The same test has that case.
