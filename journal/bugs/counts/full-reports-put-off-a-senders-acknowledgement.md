# Full reports put off a sender's acknowledgement (G60)

2027-01-05

**Found by.** The simulator's `torture`.

**How it showed.** In seed 803413 of `torture --scale 250`, a coflow whose only flow had arrived was shown with a count of 0, and failed as abandoned.
Its receiver had rebooted, and its sender kept the acknowledgement to itself for seconds on end while a leader was in reach. Then that host rebooted too.

**Cause.** A sender waits half a second before it reports an acknowledgement, and each full report began that wait afresh. On a path that loses messages, full reports can follow each other sooner than that.
The acknowledgement had also taken the place of the flow's mark, so the count was not told either.

**Fix.** A wait that has begun runs out at its own time, whatever full reports come meanwhile.

**Cost.** During a series of full reports the leader reads senders' acknowledgements too, within the same limits on their rate.

**Test.** `TestFullReportsDoNotPutOffASendersAcknowledgement` in `internal/sched/host`.
