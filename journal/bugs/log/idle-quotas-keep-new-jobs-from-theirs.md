# OC10: Idle quotas keep new jobs from theirs

2027-01-09

**Found by.** An independent tester.

**How it shows.** After 45 jobs, each with its own JWT, a new job of the tenant gets no quota, so it cannot start in an outage. Nothing is queued under a leader.

**Cause.** A home keeps an unused token's quota for 30 minutes, and another home's need recalls nothing.

**Fix.** Quotas go to the tokens that were used last. A request says how long its token has been unused. If only the tenant's other quotas are in its way, the leader passes that on to their homes. Each one whose token has been unused for 3 s longer releases its quota, and asks again after 3 to 33 s, the most recent first. Nothing is added to the log.
A plain recall would not do, since each home would ask again at once. A shorter life for all quotas would cost every job that computes between two shuffles.

**Cost.** A resting job of a crowded tenant is without a quota for those seconds, or until it is next used.

**Tests.** `TestAnIdleQuotaGivesWayToANewJobs` in `homes`, and `TestAnAccountYieldsOnlyToARivalThatWasUsedLater`.
