# V1: A block that failed in an outage stayed active

2027-01-09

**Found by.** An independent tester, in a record of clients' calls under faults.

**How it showed.** After an outage of 12 s, the coflows of failed blocks were active and unsealed. Each held a place for ten minutes.

**Cause.** A block tried its cancel for 5 s, and nobody tried after that.

**Fix.** The agent repeats a cancel that no leader has answered, and does the same for a seal that it relays. The call still fails. It does so only by ID, since a name may be another run's by then. If the token has a quota there, the call [outlasts a restart](../log/a-restart-forgot-seals-that-freed-slots.md).

With no quota, the next agent first had nothing that showed its right to the call. So the record now has the token, encrypted by HPKE to the cluster's authorities, and the leader checks it like any other. A hash would not do, since backups have those, and a JWT has none.

**Cost.** The authority's key decrypts as well as signs. A token that has no quota, and expires before a leader is back, ends nothing.

**Test.** `TestACancelThatNoLeaderAnsweredTakesEffectAfterTheOutage`, `TestACancelOutlastsARestartInTheSameOutage`, `TestACancelWithNoQuotaOutlastsARestartInTheSameOutage` and `TestAnEncryptedTokenEndsOnlyWhatItCouldItself` in `homes`.
