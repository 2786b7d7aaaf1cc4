# V1: A block that failed in an outage stayed active

2027-01-09

**Found by.** An independent tester, in a record of clients' calls under faults.

**How it showed.** After an outage of 12 s, the coflows of failed blocks were active and unsealed. Each held a place for ten minutes.

**Cause.** A block tried its cancel for 5 s, and nobody tried after that.

**Fix.** The agent repeats a cancel that no leader has answered, and does the same for a seal that it relays. The call still fails. It does so only by ID, since a name may be another run's by then. If the agent restarts in the same outage, the coflow is still abandoned.

**Test.** `TestACancelThatNoLeaderAnsweredTakesEffectAfterTheOutage` in `homes`.
