# M2: `delivered` missed whatever used the leader's ticket

2027-01-09

**Found by.** An independent tester, on real processes.

**How it showed.** A task took its ticket from `Get`. The coflow was `delivered` with its upload unread, or 3 s after its reader had asked for a retry.

**Cause.** Hosts told the home of entrances and retries only if their ticket named it. The leader's ticket for the same coflow does not.

**Fix.** [Only the log confirms](../../decisions/only-the-log-confirms.md). `delivered` is the committed completion.

**Test.** `TestDeliveredWaitsForARetryOfADeliveredFlow` and `TestAnUnreadUploadUnderTheLeadersTicketIsNotDelivered` in `homes`.
