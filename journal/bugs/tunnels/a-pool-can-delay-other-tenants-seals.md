# A pool can delay other tenants' seals (U24)

2027-01-09

**Found by.** [A reader of the tests that changed since 0.2.0](../../measurements/the-tests-that-changed-since-0.2.0.md).

**How it showed.** Every seal on a host waits for up to 5 s, until the agent closes a stalled pool.

**Cause.** The agent cannot tell which coflows the pool's unread orders name, if they lie behind 3 MB, a JSON escape or a bad ticket.

**Fix.** None yet, and none was built. Decoding escapes would leave the 3 MB. A real fix needs the agent's reports to delay seals by tenant.
A move to a tenant that is new to the pool must then stop counting against that tenant's coflow.

**Tests.** `TestAnEscapeInAPoolsOrdersHoldsUpNoOtherTenantsSeal` in `internal/agent/tunnel` is expected to fail.

**Closed** by [No host proves that it had no connection](../../decisions/no-host-proves-that-it-had-no-connection.md).
