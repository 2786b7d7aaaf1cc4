# A seal overtook a move (T26)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A program moved a connection, wrote, parked and sealed while its agent was stalled. The coflow completed with none of those bytes sent.

**Cause.** A move has no answer. When the agent woke, it told the leader that it had nothing of the coflow open before it had read the order.

**Fix.** Before it takes a lease, the agent applies the orders that have arrived. Only the answer to a lease can prove to a seal that nothing is open.

**Cost.** One system call for each pool and lease. So that a flood of orders cannot starve the host, the wait is at most 0.4 s for a lease, and a tenth of the time for each user.
A seal could still overtake an order that stayed unread for longer, so [a later fix](../endings/a-seal-overtook-a-move-that-waited.md) replaced the wait.

**Tests.** `TestASealDoesNotOvertakeAMove` in `internal/agent/tunnel`.
