# A deposed leader could date a ledger by its successor's coflow (N89)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Someone who read the code; the record does not say who.

**How it showed.** It was found by reading, as a relative of [N88](a-paused-leader-dated-a-ledger-by-its-start.md), and has the same effect.

**Cause.** The message that deposes a leader can bring its successor's entries, which are applied while the old planner may still run. That took each registration for one of that moment.

**Fix.** A coflow is of unknown age to a leader once the log has had a later one.

**Cost.** None.

**Test.** `TestALeaderDatesNoLedgerByItsSuccessorsCoflow` in `internal/coordinator`.
