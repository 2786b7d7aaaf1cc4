# A reader exited before its confirmation had left (C66)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** A Go task read eight flows to their ends, and exited without closing its client. In up to a third of such jobs a writer was told that its reader had gone, and the coflow never completed.

**Cause.** `io.EOF` only queued the confirmation. If another goroutine was writing to the agent, that one was left to send it.

**Fix.** A reader returns `io.EOF` only once the kernel has its confirmation.

**Cost.** The last read waits while the agent's socket is full, until its context ends. [A later fix](a-reader-exited-while-its-agent-restarted.md) covers an agent that is restarting.

**Test.** `TestAReaderSeesTheEndOnlyOnceItsConfirmationHasLeft` in `internal/net/stream`.
