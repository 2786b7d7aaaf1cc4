# A removal passed for an answer to a seal (T140)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader of [T135's fix](a-removed-hosts-connection-passed-for-unused.md) removed an unheard entrance after a seal that named no hosts, and replaced the leader before the exit had spoken. The coflow completed with a connection that may have begun.

**Cause.** That fix spares a host that has answered the seal. But checkpoints listed a removed host among those.

**Fix.** They no longer do.

**Cost.** None.

**Tests.** `TestARemovalIsNoAnswerToASeal` in `internal/sched/plan`.
