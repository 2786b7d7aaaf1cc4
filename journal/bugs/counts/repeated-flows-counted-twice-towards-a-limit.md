# Repeated flows counted twice towards a limit (N125)

2027-01-06

**Found by.** A tester of [C63's fix](a-later-attempt-with-two-receivers-passed.md).

**How it showed.** A coflow of 530,000 flows failed as having too many, when its stage was repeated.

**Cause.** That fix counted each later attempt towards the limit, which had counted its retry already.

**Fix.** They no longer count. Beyond about a million of them, the leader stops looking for an attempt with two receivers.

**Cost.** None.

**Test.** `TestAFlowThatIsDeliveredAgainCountsOnceTowardsTheLimit` in `internal/sched/plan`.
