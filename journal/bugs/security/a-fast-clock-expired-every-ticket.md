# A host whose clock was weeks ahead refused every ticket (A42)

2027-01-05

**Found by.** The outside audit.

**How it showed.** With its wall clock 15 days ahead, a host refused all tickets as expired. A running flow failed once its agent had restarted.

**Cause.** The leader's clock set a ticket's expiry, and the host's judged it.

**Fix.** Each lease carries the leader's wall clock, which the agent advances with its monotonic clock. A ticket has expired only if both clocks say so.
In its first 3 s an agent waits for a lease before it refuses a ticket as expired. One that has heard no leader at all has only its own clock to go by.

**Cost.** Eight bytes in each lease.

**Test.** `TestAFlowOutlastsAJumpOfWeeks` in `test/clocks`.
