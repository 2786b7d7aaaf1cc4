# A flood of orders held up all seals (T136)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** An independent reader.

**How it showed.** An independent reader of [T118's fix](a-seal-overtook-a-move-to-a-new-tenant.md) gave one tenant many pools, each with 2 MB of unread moves with forged tickets.
On three busy cores, another tenant's seal took 0.7 s beside one pool, 10 s beside 20, and 55 s beside 100. A tenant may have 8,192, and a seal that names no hosts needs every host.

**Cause.** All seals waited until every order had been searched, and each ticket of another tenant checked.

**Fix.** At most 10 MB of one tenant's orders are searched at once, which is what one pool's two sockets can hold. A pool that finds no room is left to a later lease, and the agent logs that. Its own tenants still wait for it.
The seal now takes about 2 s, beside 20 pools or 100.

**Cost.** A move that the agent will refuse can be overtaken, if its pool's tenant has more orders waiting than that. This is part of T130. It takes the ticket of the coflow that is harmed, whereas the flood took none.
Bounding the pools would not do instead: the owner's socket alone holds over a second of work.

**What is left (T137).** If the owner reads its events, each pool's goroutine refuses orders as fast as it can, and together they crowd out the agent's other work. Beside 100 such pools the seal took 29 s, and 54 s before T118's fix.

**Tests.** `TestOneTenantsSearchesAreBounded` in `internal/agent/tunnel`. `TestManyBusyPoolsHoldUpNoOtherTenantsSeal` shows what is left, and is expected to fail.
