# A reader exited while its agent restarted (N122)

2027-01-06

**Found by.** A tester of [C66's fix](a-reader-exited-before-its-confirmation-had-left.md).

**How it showed.** A task read its buffered bytes to their end while its agent restarted, closed its client and exited. The writer failed, and the coflow never completed.

**Cause.** With no agent to write to, `io.EOF` was returned at once.

**Fix.** It waits for the next agent, as any other read does.

**Cost.** The last read may wait for up to a minute. An agent that stops or dies with a confirmation unread in its socket still lost it, if the task had exited. That was [T220](a-reader-saw-the-end-before-its-agent-had-saved-it.md).

**Test.** `TestAReaderSeesTheEndOnlyOnceARestartedAgentCanHearOfIt` in `internal/net/stream`.
