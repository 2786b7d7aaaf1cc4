# A heartbeat hung a Go block (QF9)

2027-01-09

**Found by.** An independent tester of [the rule for ends](../../decisions/an-end-needs-a-word-or-no-reader.md), which caused it.

**How it showed.** A job returned while goroutines still pinged on two connections. The block waited until its context ended.

**Cause.** It waits for a server that is at work, and each ping kept this one so.

**Fix.** A write after the job's return ends that wait within 2 s.

**Test.** `TestAHeartbeatHoldsUpNoGoBlock`.
