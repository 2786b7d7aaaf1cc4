# An entrance that has answered the seal still takes connections (VB7)

2027-01-09

**Found by.** An independent tester of the fixes of K61, D121 and C113.

**How it showed.** A listed entrance answered the seal, was cut off, and then uploaded. The coflow completed with that upload unread.

**Cause.** A host is sent a seal only if it has reported the coflow, but any report counts as its answer.

**Fix.** From the question on, every lease of an asked host names the coflow, until the host has reported one of them. The host remembers that, also of a coflow that it has never seen, and takes no more connections for it. So any report that counts as an answer follows the fence. Sending it once would not do, since a lease can be lost.

**Cost.** A few bytes in a lease for each coflow and asked host, and up to 100,000 IDs in an agent's memory.

**What was left.** An agent that restarted or joined had no fence. That was [VB13](a-new-agent-had-no-fences.md).

**Test.** `TestAnEntranceThatHasAnsweredTheSealTakesNoConnection` in `internal/agent/tunnel`, `TestEveryLeaseFencesAnAskedHostUntilOneHasArrived` in `internal/sched/plan`, and `TestAFenceHoldsForACoflowThatTheHostHasNeverSeen` in `internal/sched/host`.
