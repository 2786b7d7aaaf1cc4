# OC10: Idle quotas keep new jobs from theirs

2027-01-09

**Found by.** An independent tester.

**How it shows.** After 45 jobs, each with its own JWT, a new job of the tenant gets no quota, so it cannot start in an outage. Nothing is queued under a leader.

**Cause.** A home keeps an unused token's quota for 30 minutes, and another home's need recalls nothing.

**Still open.** One fix was built, and undone. The leader told a tenant's homes of a token that had found no room, and each whose token had been unused for 3 s longer released its quota. That mended this case, but an independent tester found two worse ones.

- GF1: all holders yielded where one would do. In an outage 2 s later, none of 36 jobs could start a coflow, against 32 before.
- GF3: under the cluster's limit, another tenant took the room, and kept it.

A next attempt should have the leader choose one holder, and keep its room for the newcomer.

**Test.** `TestAnIdleQuotaGivesWayToANewJobs` in `homes` is expected to fail.
