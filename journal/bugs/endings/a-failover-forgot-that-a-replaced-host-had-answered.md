# A failover forgot that a replaced host had answered (T222)

2027-01-06

**Found by.** A tester of [D82's fix](a-host-that-had-answered-failed-a-seal.md).

**How it showed.** An idle host answered a seal, and was replaced. After a change of leader the coflow failed, with its connection still running elsewhere.

**Cause.** A new leader knew only that some host had vanished since the registration.

**Fix.** It is told which ones, and looks for them among the answers in the checkpoint. It does not ask the replacement of a host that has answered.

**Cost.** Each departure has a flag, in place of one number for all.

**Test.** `TestALaterLeaderKnowsThatAReplacedHostHadAnswered` in `internal/sched/plan`.
