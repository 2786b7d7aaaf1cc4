# A speculative reader that left during a restart failed its coflow (N7)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A reader asked for a retry that no sender ever opened, and exited while its agent restarted. The coflow, whose flows had all arrived, failed with "readers still wait for 1 retries".

**Cause.** The new agent told the leader again that the retry had begun, and nobody was left to say that it was over.

**Fix.** The new agent says so itself, for each saved retry whose reader has not come back within 5 s. Since [acknowledgements outlive a kill](a-kill-lost-a-flows-success.md), that holds after a kill too.

An agent that has also lost its disk does not know of the retry. [The leader sees to that](../endings/the-end-of-a-reader-went-unseen.md).

**Tests.** `TestAGoneSpeculativeReader` in `test/blackbox`, and `TestARetryWhoseReaderLeftDuringARestartIsOver` in `internal/sched/host`.
