# A tenant could make the leader pass for slow (X72)

2027-01-05

**Found by.** An independent reader.

**How it showed.** In a review of [the wait for the leader's word](a-cancelled-ticket-worked-on-other-hosts.md). A tenant opened a flow of a live coflow that was in doubt, and aborted it before the next report.
That report asked for no answer. If no lease was due for half a second, a second flow made the host take the leader for slow, and serve cancelled tickets until its next lease.

**Fix.** The first report after a doubt has arisen asks for an answer, even if no flow waits any more.

**Cost.** None to speak of.

**Test.** `TestADoubtIsAskedAboutEvenIfItsFlowIsGone` in `internal/sched/host`.
