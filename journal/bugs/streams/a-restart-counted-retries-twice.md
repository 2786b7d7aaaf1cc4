# A restart counted retries twice (N126)

2027-01-06

**Found by.** A tester of [C69's fix](a-restart-counted-finished-flows-twice.md).

**How it showed.** A host had received 800,000 flows as second attempts. After its agent's restart, the tenant's new flows were refused.

**Cause.** That fix kept the set of restored flows only for first attempts.

**Fix.** It keeps one for each attempt.

**Cost.** None.

**Test.** `TestFlowsThatAreConfirmedAgainAfterARestartCountOnce` in `internal/sched/host`.
