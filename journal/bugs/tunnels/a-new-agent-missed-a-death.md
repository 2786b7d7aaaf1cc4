# An agent that had just started missed a death (QC7)

2027-01-09

**Found by** an independent tester of [T322's fix](../in-place/a-killed-writers-coflow-completed.md).

**How it showed.** A server was killed within a second of its agent's start. The block got half an answer and completed, in 15 runs of 16.

**Cause.** The agent loaded its watcher in the background, and waited for it only once a stream had ended. Our test had worked around that with a first connection.

**Fix.** No port opens, and no server is dialled, until the load is over. Streams do not wait for it.

**Test.** `TestAKilledProgramsTunnelIsReset`, which has lost that first connection. It shows the bug only where loading takes over half a second.
