# A seal overtook a move that had waited for long (T43)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A move waited for over 0.4 s behind its pool's other orders, as when the owner reads no events. The coflow completed without its bytes.

**Cause.** [The first fix](../tunnels/a-seal-overtook-a-move.md) held up the host's lease for the orders. That wait had to be short, or one tenant could stall the host.

**Fix.** No lease waits any more. When one comes, the agent looks which pools have orders unread, also in their owners' sockets. Its reports list those pools' tenants as *behind* until it has read that far.
The leader takes no such report as the host's answer to a seal of those tenants. An order that the news of a seal has overtaken is still carried out.

The agent must know whose seals a pool can concern. So a pool moves connections only among the tenants for which it has opened one.

**Cost.** Reports have a new field, which is nearly always empty. A pool whose orders never stop waiting holds up its own tenant's seals, and no other's. A move to a tenant that is new to the pool is [refused as `stale`](../clients/a-session-of-another-tenant-was-cancelled.md).

**Tests.** In `internal/agent/tunnel`: `TestASealDoesNotOvertakeAMoveThatWaitsForLong`, `TestOnlyAPoolsOwnTenantWaitsForItsOrders` and `TestAPoolMovesNoConnectionToATenantThatItHasNotOpenedOneFor`.
In `internal/sched/plan`: `TestAHostAnswersNoSealOfATenantWhoseOrdersWait`.
