# A restart forgot that a flow was doomed (S9, A9)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** One end waited for ever if the other had aborted before an agent's restart, or had died with its host before the first byte. Each restart also began the minute's wait for a missing host again.

**Cause.** Only agents knew of aborts and of that minute, and a client learned that the other end existed only from payload.

**Fix.** Clients hold that knowledge, and repeat it to each new agent. Both are told as soon as the two ends have met, and again when the other goes missing. Each keeps its own early aborts until their coflow ends.

If an end aborts before it has met the other, and then its process and its agent both go, nobody is left who knows. The other end then waits as for one that never came, until its coflow ends. That was [mended for readers](a-dead-reader-was-forgotten.md), and [for writers](a-dead-writer-was-forgotten.md).

**Cost.** One more message to each end of a flow. A client keeps up to 10,000 aborted streams for each live coflow.

**Tests.** In `test/streams`: `TestAWriterHearsThatItsReaderHasGivenUp`, `TestAWriterHearsThatItsReadersHostHasRebooted`, `TestAReaderHearsThatItsWritersHostHasRebooted` and `TestARestartDoesNotProlongTheWaitForAHostThatStaysDown`. `TestAWritersAbortOutlivesBothAgents` in `internal/agent`, and the audit's story `writer-left-waiting`.
