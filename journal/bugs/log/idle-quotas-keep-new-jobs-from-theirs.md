# OC10: Idle quotas keep new jobs from theirs

2027-01-09

**Found by.** An independent tester.

**How it shows.** After 45 jobs, each with its own JWT, a new job of the tenant gets no quota, so it cannot start in an outage. Nothing is queued under a leader.

**Cause.** A home keeps an unused token's quota for 30 minutes, and another home's need recalls nothing.

**A first attempt.** One fix was built, and undone. The leader told a tenant's homes of a token that had found no room, and each whose token had been unused for 3 s longer released its quota. That mended this case, but an independent tester found two worse ones.

- GF1: all holders yielded where one would do. In an outage 2 s later, none of 36 jobs could start a coflow, against 32 before.
- GF3: under the cluster's limit, another tenant took the room, and kept it.

**Fix.** Homes say in each question how long the token has been idle. For a job that finds no room, the leader recalls one quota: its tenant's idlest, if that has been idle for 3 s longer, its home still asks, and its release would make room. The room is kept for that job for 14 s, against other tenants too. The job that gave way is the idlest of all, so it displaces nobody in turn. All this is in the leader's memory, so the log is unchanged.

The test failed at first. A token with no quota asked only at a registration, when its own coflow took the last of the room. It now goes on asking for 15 s after its last use, which a job that has only said hello needs too.

One quota for each tenant and host was the other proposal. It was not built: a quota is tied to its token so that a revocation can void its tickets, and the jobs of a tenant on many hosts would still fill the room.

**What is left.** A new job waits some seconds for its quota. Where more jobs are busy at once than there is room for, the latest still get none.

**Tests.** `TestAnIdleQuotaGivesWayToANewJobs` in `homes`, and `TestOnlyTheIdlestHolderGivesWayAndOnlyToTheNewcomer` in `registry`.
