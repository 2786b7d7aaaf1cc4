# A seal overtook a move to a tenant that was new to the pool (T118)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A pool's owner read no events, moved a connection to a coflow of a tenant for which it had opened none, and wrote a byte. The coflow was sealed and completed without it.

**Cause.** [Only a pool's own tenants waited](a-seal-overtook-a-move-that-waited.md) for its orders. The agent refuses such a move and records a loss, but only when it reads it.
A first fix peeked at the orders before each lease. That had to be brief, so it missed a move behind 256 kB of orders or 16 bad tickets, and one that was still in its owner's socket.

**Fix.** When a lease finds a pool behind, a *scout* searches all orders that the owner had sent by then. Leases do not wait for it, but all tenants' seals do: reports name the oldest lease whose search has not ended.
A seal waits only for the searches that began before it, so new pools and new orders cannot put it off again and again.

If the scout finds a move with a good ticket of another tenant, that tenant waits for the pool's orders too. A ticket that is forged, revoked, or ten minutes past its expiry holds up nobody beyond the search.

The scout can see only the agent's socket, which now holds about 3 MB. If orders stay in the owner's socket for 2 s, the agent resets the pool's connections, and reads its orders to the end. Its moves then count as losses.
No order of such a pool waits for anything, and its owner gets 1 s in all to hand over the rest.

**What is left (T130).** A crash can destroy orders: if the survivor dies too, or finds more than it may read. Only the pool's own tenants are then in doubt.
All that remains is the same whether the orders held such a move or not. So the one cure is to fail all tenants' coflows for one tenant's pool, at each such crash. That was the bug T110.
[A flood of orders](a-flood-of-orders-held-up-all-seals.md) can hide such a move too.

**Cost.** While any pool is behind, a seal that needs its host waits for a search. That is a moment, or 2 s for a pool that hides orders, and some seconds for a flood.
A pool with over about 3 MB of orders waiting is closed. That is less if `net.ipv4.tcp_rmem` allows under 6 MB. Reports have a new field, 42, which an older leader ignores. Leases no longer wait for orders to be parsed.

**Tests.** In `internal/agent/tunnel`: `TestASealDoesNotOvertakeAMoveToATenantThatIsNewToThePool`, `TestASealDoesNotOvertakeAMoveToANewTenantThatIsStillInItsOwnersSocket`, `TestAPoolThatHidesItsOrdersHoldsUpNoSealAndLosesNoMove`,
`TestForgedTicketsHideNoMoveToANewTenant`, `TestAForgedTicketInAPoolHoldsUpNoSeal` and `TestAPoolWithALongBacklogIsKept`. In `internal/sched/plan`: `TestASealWaitsForTheSearchesThatBeganBeforeItsLease`.
