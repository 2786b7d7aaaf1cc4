# Closed connections left a debt of calls (X91)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader attacked [X87's fix](calls-came-faster-than-they-were-refused.md), with one forged JWT on each of many new connections. After 25 s a member with one thread held 270 MB, and a call with no token waited for 22 s. Both grew for as long as the attack lasted.

**Cause.** A stranger's call was charged to the pace when it came, and then slept. Its connection's reader waited for it, and so did not notice that the limit on anonymous connections had closed the socket. So that limit bounded neither the sleepers nor their debt.

**Fix.** Calls queue, and only the first is charged. Closing a connection at the limit ends its calls. The same attack now ends at 89 MB and 4 s, which is the time for 1,024 forged JWTs. Callers with a token or a pass never wait there.

**Cost.** None.

**Tests.** `TestCallsOnClosedConnectionsWaitNoLongerAndLeaveNoDebt` in `internal/coordinator`.
