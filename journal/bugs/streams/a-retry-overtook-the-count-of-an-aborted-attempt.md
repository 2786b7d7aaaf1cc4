# A retry overtook the count of an aborted attempt (S42, C130)

2027-01-06

**Found by.** S42: a tester of the core. C130: a tester of its fix.

**How it showed.** An attempt delivered up to 100 KB and was aborted. A tiny retry followed at once, between two other hosts. About 1 in 1,000 such coflows completed with only the retry's bytes in their counts.

**Cause.** The reports of the two pairs of hosts race, and the leader takes no mark after the ending.

**Fix.** When a retry delivers its flow after attempts that have not, the coflow waits 0.5 s for the next reports of all hosts. It does not wait if the leader has a mark of each earlier attempt, and no host has a flow of the coflow open. At first it did not wait either if they had the retry's receiver, but the retry's sender can overtake that host (C130). The tester's run now shows no short count in 4,860 coflows, of which 2,373 changed hosts. A host that is cut off for longer is still not waited for, as in A111.

**Cost.** Such a coflow completes up to 0.5 s later, and the time to the next report. That includes one whose earlier attempt never moved a byte, or whose attempts skip a number.
In the simulator's headline figures, whose `peak` has retries, the mean slowdown rose from 1.49 to 1.50. The baselines' rose alike, and the small p99 of `aalo-strict` from 4.08 to 5.64.

**Test.** `TestAFinalCountHasAnAttemptThatWasAbortedJustBefore`, `TestAFinalCountHasAnAbortedAttemptOfTheRetrysOwnReceiver`, `TestAFinalCountHasAnAttemptThatWasAbortedBetweenTwoDeliveries`, `TestAFinalCountHasTheLastBytesOfAnAttemptThatWasAbortedJustBefore` and `TestAnAttemptThatNeverMovedDelaysItsCoflowOnlyBriefly` in `internal/sched/plan`.
