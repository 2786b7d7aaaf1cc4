# A registration that was applied late dated a ledger (N101)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Someone who read the code; the record does not say who.

**How it showed.** By reading, and then in a test of one term. A leader was paused just before it applied a registration that had no provisional ticket. Its successor gave out higher IDs, and a host rebooted.
The old leader woke, and could tell that host's new agent that its ledger covered them all, if the agent had yet to hear the successor. Such a coflow could complete with a lost connection. Stopping the process was enough.

**Cause.** The admission counted as proof that the leader was still the one to give out IDs. But a commit proves that only for the time of its proposal. [N89's fix](a-deposed-leader-dated-its-successors-coflow.md) covered only the successor's entries.

**Fix.** A coflow dates a ledger only if this leader proposed its registration after the ledger began. [The registration bears that time](a-failover-forgot-how-old-a-coflow-was.md). Outside Linux each process now gives its clock a name of its own, so that it bears one there too.

**Cost.** A coflow that has queued since before a reboot no longer dates the new ledger. Its own leader still completes it, but a later one may fail it (N81).

**Test.** `TestALeaderDatesNoLedgerByARegistrationThatItAppliesLate` in `internal/coordinator`.
