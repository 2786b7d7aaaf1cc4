# OC10: Idle quotas keep new jobs from theirs

2027-01-09

**Found by.** An independent tester.

**How it shows.** After 45 jobs, each with its own JWT, a new job of the tenant gets no quota, so it cannot start in an outage. Nothing is queued under a leader.

**Cause.** A home keeps an unused token's quota for 30 minutes, and another home's need recalls nothing.

**Still open;** no fix was built. A recalled home would ask again at once, and cannot tell a finished job from one that computes between two shuffles. The leader would have to know when each quota was last used.

**Test.** `TestAnIdleQuotaGivesWayToANewJobs` in `homes` is expected to fail.
