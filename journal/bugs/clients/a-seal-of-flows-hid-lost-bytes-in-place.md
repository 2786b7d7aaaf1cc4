# A seal of flows alone hid lost bytes in place (K80)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader repeated [K60's case](a-seal-of-flows-hid-a-lost-connection.md) with a claimed connection. Its server had read nothing, the leader knew of it, and the coflow was complete.

**Cause.** An agent that ended a claim for such a seal reported no loss, since the leader used to ignore those. So the tally was settled, and showed nothing wrong.

**Fix.** That ending is a loss like any other, and only `accept_broken` ends the wait for a late answer.

**Cost.** Such a seal fails a coflow whose claim is still open, even if all has been read so far, as it does for a tunnel.

**Test.** `TestASealOfFlowsAloneHidesNoLostBytesInPlace` in `internal/agent/inplace`.
