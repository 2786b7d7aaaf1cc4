# OG8: A deposed leader answered `usage`

2027-01-09

**Found by** an independent tester.

**How it showed.** A leader that resumed after a pause of 3 s answered `GetUsage` from its old ledger, in 11 of 12 pauses.

**Cause.** That call did not confirm the leadership.

**Fix.** It does, as `List` does. That costs one round among the members.

**Test.** `TestADeposedLeaderGivesNoStaleAnswer`.
