# GA5: Expired tokens kept their slots

2027-01-09

**Found by.** An independent tester, on real processes.

**How it showed.** After 45 jobs with a short JWT each, the tenant got no quota, and its coflows were queued at 269 of 524.

**Cause.** A quota could be released only with its token.

**Fix.** The home releases it under its own pass.

**Test.** `TestAnExpiredTokenLeavesItsTenantAllItsRoom` in `homes`.
