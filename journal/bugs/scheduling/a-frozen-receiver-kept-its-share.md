# A frozen receiver kept its part of the slice (G2)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** While one host's agent was stopped, a tenant between two healthy hosts got half of its share: 23.5 s short in a simulated minute.

**Cause.** A frozen agent keeps its links up. A silent peer was graded faulty only if it owed an answer, and a receiver owes none for an ask. Its flows went on counting when the slice was divided.

**Fix.** Either end of a backlogged flow pings a trusted peer that has been silent for 250 ms. The peer then owes an answer like any other.

**Cost.** A new flag in the messages between agents, and up to four pings a second for each peer whose flows all wait.
On simulated hosts that carry 60% of their ports, small p99 over 64 seeds was 17.8, against 17.9 before G2, G3 and G6. That is within [the noise of this figure](../tests/a-limit-on-slow-hosts-was-a-coin-toss.md).

**Tests.** `TestFlowsToAPausedAgentLeaveTheSlice` in `internal/lab/sim` fails without the fix. `TestATenantsShareGrowsWhileANeighboursReceiverIsStopped` in `test/e2e` showed the bug on real processes, though not in our one run just before the fix.
