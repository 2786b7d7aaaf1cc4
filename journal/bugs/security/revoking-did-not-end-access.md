# Revoking, removing and cancelling did not end access (X8)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A revoked token's standing ticket still opened tunnels, a removed tenant's tunnel went on, and a cancelled coflow's ticket delivered whole flows.

**Cause.** A standing ticket did not say who had asked for it. Tickets were checked only at an opening. An agent forgot a coflow 5 s after its end.

**Fix.** A standing ticket carries a mark of its token, and the directory lists revoked tokens until their tickets have expired. A new directory ends the open flows of those tickets and of removed tenants.
A counter for each tenant would have been smaller, but would void the tenant's other tokens' tickets too. An agent also remembers up to 100,000 coflows that were cancelled or failed.
A host that had never heard of a cancelled coflow still learns of its end only by reporting it. That is X13, and open: telling every host of every cancellation would let one tenant load them all.

**Cost.** Revoking a token breaks the standing tunnels that were opened with it. The Spark driver now renews its standing ticket each minute, and not each hour.

**Tests.** `TestALeakedTokenLeavesNothingBehindOnceRevoked`, `TestARevokedTokensTunnelEndsAndNoOther`, `TestARemovedTenantsTunnelEnds` and `TestACancelledCoflowsTicketMovesNothing` in `test/hostile`.
