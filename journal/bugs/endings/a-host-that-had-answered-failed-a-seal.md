# A host that had answered failed a seal (D82)

2027-01-06

**Found by.** A tester of [D47's fix](an-automatic-removal-passed-for-an-answer.md).

**How it showed.** An idle host answered a seal, was shut down, and was removed automatically. The coflow, whose connection still ran elsewhere, failed.

**Cause.** That fix asked only whether the coflow was older than the removal.

**Fix.** A seal that came before the removal fails only if a removed host has not answered it.

**Cost.** None, since [a later fix](a-failover-forgot-that-a-replaced-host-had-answered.md) has covered failovers.

**Test.** `TestAHostThatHasAnsweredASealMayVanish` in `internal/sched/plan`.
