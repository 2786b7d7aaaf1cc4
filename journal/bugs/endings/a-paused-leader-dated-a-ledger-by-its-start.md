# A paused leader could date a ledger by its own start (N88)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Someone who read the code; the record does not say who.

**How it showed.** It was found by reading. A leader is paused just after its election. Its successor registers a coflow, and that coflow's entrance reboots. The first leader resumes, hears that host,
and tells it that its ledger is older than the coflow. The coflow could then complete with a lost connection.

**Cause.** A leader takes a ledger from before its planner's start to be older than every ID that earlier leaders have not given out. That holds only if it still led at that start.

**Fix.** It waits until the entry that begins its term has committed, which it proposes after that start.

**Cost.** None to speak of: such ledgers are dated one commit later.

**Test.** `TestALeaderDatesNoLedgerByItsOwnStartUntilItHasCommitted` in `internal/coordinator`.
