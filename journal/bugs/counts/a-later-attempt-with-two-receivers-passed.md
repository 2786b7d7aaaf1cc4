# A later attempt with two receivers passed (C63)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** One attempt at a flow was delivered to two hosts, which must fail its coflow. It completed, because another attempt had arrived first.

**Cause.** The leader remembered only the first delivery of each flow.

**Fix.** It remembers the receiver of each other attempt too.

**Cost.** About 40 bytes for each of those. Receivers are still known only within one leader's term, and from the acknowledgements that agents repeat to the next.

**Test.** `TestALaterAttemptWithTwoReceiversFailsItsCoflow` in `internal/sched/plan`.
