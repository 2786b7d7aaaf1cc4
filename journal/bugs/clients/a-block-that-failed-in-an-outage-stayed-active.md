# V1: A block that failed in an outage stayed active

2027-01-09

**Found by.** An independent tester, in a record of clients' calls under faults.

**How it showed.** After an outage of 12 s, the coflows of failed blocks were active and unsealed. Each held a place for ten minutes.

**Cause.** A block tried its cancel for 5 s, and nobody tried after that.

**Fix.** The agent repeats a cancel that no leader has answered, and does the same for a seal that it relays. The call still fails. It does so only by ID, since a name may be another run's by then. If the token has a quota there, the call [outlasts a restart](../log/a-restart-forgot-seals-that-freed-slots.md).

**Still open.** With no quota, the next agent has nothing that shows its right to the call, since no token is stored. The coflow is then abandoned.

**Test.** `TestACancelThatNoLeaderAnsweredTakesEffectAfterTheOutage` and `TestACancelOutlastsARestartInTheSameOutage` in `homes`. `TestACancelWithNoQuotaOutlastsARestartInTheSameOutage` is expected to fail.
