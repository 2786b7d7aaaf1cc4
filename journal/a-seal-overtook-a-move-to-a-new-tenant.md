# A seal overtook a move to a tenant that was new to the pool (T118)

2027-01-05

**How it showed.** A pool's owner read no events, moved a connection to a coflow of a tenant for which it had opened none, and wrote a byte. The coflow was sealed and completed without it.

**Cause.** [Only a pool's own tenants waited](a-seal-overtook-a-move-that-waited.md) for its orders. The agent refuses such a move and records a loss, but only when it reads it.

**Fix, in part.** Before each lease, the agent peeks at the unread orders of each pool that is behind. If a move has a good ticket of another tenant, that tenant's seals wait for the pool too.
A ticket that is forged, revoked, or ten minutes past its expiry holds up nobody. Whoever has a good one could do so already, by opening a connection with it.

**What is left.** The agent misses a move

- that is still in its owner's socket, because the agent's is full, which takes about 100 kB of unread orders;
- that lies beyond the first 256 kB of unread orders in all of a tenant's pools on the host, or behind 16 bad tickets of other tenants;
- that dies with both the agent and its survivor, or that the survivor has no time to read. Only the pool's own tenants are then in doubt.

**What was considered for that,** on paper only.

- *Read ahead into a buffer.* An order that has left the socket dies with the agent, where the survivor cannot find it. And any bound on the buffer leaves the same gap behind it.
- *Let all tenants wait briefly, then close the pool and drain it.* This would close the first two gaps. But one tenant could fill new pools in turn and hold up all seals on the host, unless it were also barred from pools for a while.
  It would also reset honest pools, whose orders the agent leaves unread on purpose while their tenant has too many answers or moves waiting. Reports would need a way to say that all tenants are behind. It is the next thing to try.

**Cost.** While pools are behind, a lease waits for up to 256 kB of each tenant's orders to be parsed. That was not measured. No format has changed.

**Tests.** In `internal/agent/tunnel`: `TestASealDoesNotOvertakeAMoveToATenantThatIsNewToThePool` and `TestAForgedTicketInAPoolHoldsUpNoSeal`.
`TestASealDoesNotOvertakeAMoveToANewTenantThatIsStillInItsOwnersSocket` shows what is left, and is expected to fail.
