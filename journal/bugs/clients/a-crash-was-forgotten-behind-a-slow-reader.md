# A crash was forgotten behind a slow reader (QF10)

2027-01-09

**Found by.** An independent tester of [GB1's fix](crashed-python-server-completes.md).

**How it showed.** A Python server crashed with bytes still in its socket. Its agent restarted, or 12,000 other connections closed, before the client read on. The block completed.

**Cause.** The agent looked up the program's fate only once all bytes had left, and the kernel had lost the record by then.

**An attempt that failed.** In place, we had the agent look at its next visit after the close, and save the answer with the claim. The finder's case still showed, presumably since the agent stopped before that visit. We dropped the change.

**A second attempt** [took a close with no record for a failure](a-crash-was-forgotten-behind-a-slow-reader.patch). The marked test then passed. But a server that closed and exited with 0 while its agent was down failed its block too, as one that "has died".
That is a wrong answer after any restart of an agent, so we dropped it.

**Still open,** as part of GB1. The kernel's record would have to be pinned, and kept with the socket's own slot.

**Test.** `TestABlockFailsIfItsServerCrashesWhileThatAgentIsDown` is expected to fail.
