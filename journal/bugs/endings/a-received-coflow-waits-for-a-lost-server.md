# A received coflow waits for a connection to a lost host (E8)

2027-01-09

**Found by.** An independent tester, once. A finished Flink job's coflow was sealed and still active 19 minutes later, after a host's loss.

**Cause,** from a case without Flink. Its seal says `received`, so the lost host is not awaited. But the client's host lives, and does not answer the seal while it has a claimed connection. That ends only by a time-out.

| the client, once its server's host is cut off and its agent dead | the coflow completes after |
| --- | --- |
| closes | 138 s |
| writes a byte, and closes | 123 s |
| releases its claim | 62 s |
| stays open | 199 s |

With no fault it takes 0.2 s. So this explains minutes, but not all 19.

**Still open;** no fix was built. A host could answer such a seal without the connections whose other agent is silent. It would have to learn that the seal says `received`.

**Test.** `TestAReceivedCoflowEndsThoughAClosedConnectionsServerIsLost` is expected to fail.

**Closed** by [the rule that only the job's word completes connections](../../decisions/only-the-jobs-word.md). The word waits for an open connection only until nothing has moved for 5 s.
