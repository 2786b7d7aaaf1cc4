# An expired token ended other jobs' coflows (GC1)

2027-01-09

**Found by** an independent tester of V1's fix, which caused it.

**How it showed.** At a cut-off home, a token that had expired 5 s before cancelled one coflow of its tenant, and sealed another with `received`. Both took effect when the cut healed.

**Cause.** The home handed over any ending of a token that had ever had a quota there. The leader checks only that the quota exists.

**Fix.** The quota must not have lapsed when the call is made, and none outlasts its token. A token can still end a coflow that this home admitted for it.

**Cost.** Late in an outage of eight minutes, an ending is no longer stored across the agent's restart.

**Before `upgrade finish`** a removed issuer's quotas stayed, so its JWTs could do the same. A JWT's quota now names its rule's stand-in, whose revocation ends it under protocol 12 too. Until the finish, a quota that an older leader gave to a JWT ends nothing.

**Tests.** `TestATokenThatHasExpiredEndsNoCoflowInAnOutage` and `TestARemovedIssuersQuotaEndsNothingBeforeTheUpgradeIsFinished`.
