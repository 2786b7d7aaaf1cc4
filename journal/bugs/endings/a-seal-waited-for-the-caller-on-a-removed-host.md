# A seal waited for the caller on a removed host (D84)

2027-01-06

**Found by.** A tester of [D31's fix](a-removal-left-seals-refused-or-waiting.md).

**How it showed.** Two callers shared a coflow's name. One's host was removed before it had sealed, and the other sealed and accepted broken connections. The coflow hung until it was abandoned.

**Cause.** It waited for the first caller to accept them too.

**Fix.** It fails at once, with that reason. [One caller's word does not cover another's connections](one-callers-word-excused-anothers-loss.md).

**Cost.** None.

**Test.** `TestASealWaitsForNoRemovedHost` in `internal/sched/plan`.
