# A try that was closed after an answer ended cleanly (U2)

2027-01-09

**Found by.** The developer of [U2's first fix](a-try-that-a-go-job-gave-up-ended-cleanly.md), which left it.

**How it showed.** A server acknowledged a piece. The Go job gave the upload up, closed it, succeeded on another connection and returned nil. The first server read a clean end.

**Cause.** An answer and a `Close` passed for a finished fetch.

**Fix.** Without `CloseWrite`, one of several connections is reset [unless its server has closed](../../decisions/an-end-needs-a-word-or-no-reader.md).

**Tests.** `TestATryThatAGoJobClosesAfterAnAnswerDoesNotEndCleanly` and `TestServersThatCloseByThemselvesNeedNoCloseWrite`.
