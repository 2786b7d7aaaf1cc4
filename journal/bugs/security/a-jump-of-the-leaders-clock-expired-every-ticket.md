# A jump of the leader's clock expired every ticket (A47)

2027-01-05

**Found by.** The outside audit.

**How it showed.** All wall clocks jumped forward by 15 days, and the tickets of running coflows were refused as expired.

**Cause.** [A ticket has expired if its host's clock and the leader's both say so](a-fast-clock-expired-every-ticket.md), and both had jumped.

**Fix.** The log has each registration's wall time, and now [its monotonic time too](../endings/a-failover-forgot-how-old-a-coflow-was.md). Leases carry the slowest of the wall clocks that unfinished coflows were registered by, as if that had run on.
A new leader works that out from the log, so it holds through restarts of every node. A coflow with no time on its own monotonic clock [does not count](an-old-coflow-kept-expired-tickets-alive.md).

**Cost.** The expiry of every ticket, [but for standing ones](a-jump-revived-a-revoked-ticket.md), goes by that slower clock until the last coflow from before the jump has ended, or for 14 days. Meanwhile the leader looks at all unfinished coflows four times a second.

**What remains** is N82, in the [README](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues): the log knows nothing of standing tickets, and a reboot of the leader's machine hides a jump.

**Tests.** `TestATicketOutlastsAJumpOfTheLeadersClock` and the three after it, in `test/clocks`.
