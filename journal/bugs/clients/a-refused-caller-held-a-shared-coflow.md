# A caller that was refused still held a shared coflow (YR1)

2027-01-10

**Found by.** A tester who checked a record of clients' requests against the promises.

**How it showed.** Two blocks shared a name, and their coflow was queued. One was admitted and sealed between two polls of the other, which got `coflow_closed`. The first then waited for the idle time-out, and raised `unverified`.

**Cause.** The first, queued call had made the second block a caller, whose word the coflow needs. The leader accepted its repeat, but the agent turned every sealed answer into a refusal.

**Fix.** The agent leaves that to the leader, which refuses only new callers. A known one gets the ticket, as in Go, and so can give its word or cancel. A caller with no number is still refused, since nothing tells it from a new one.

**Test.** `TestAKnownCallerMayRepeatItsRegistrationAfterAnothersSeal` in `agent/homes`.

**Cost.** None.
