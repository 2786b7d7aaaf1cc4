# An outage dropped a coflow's second seal (ZC2)

2027-01-10

**Found by.** A tester of the core.

**How it showed.** With no leader, two callers on one host sealed a shared name with `received`. Both were told that the agent would go on. The coflow ended unverified after its idle time-out.
So did one whose only caller added `received` in a second seal.

**Cause.** The home kept one call for each token and coflow, and took any later seal for a repeat of the first.

**Fix.** It keeps every call that differs, and sends a coflow's calls in the order in which they came, also after a restart. Two calls replace an earlier seal, since that could end the coflow before they arrived: a cancel, and the same seal with `received` added.

The same mistake was in the time-out. A call was dropped after a day, although time without a leader does not count towards a coflow's idleness. Calls are now bounded only in number.

**Test.** `TestEverySealOfAnOutageReachesTheLeader` in `agent/homes`.

**Cost.** Each caller's seal counts against the 1,024 that a token may have waiting.
