# Calls over TLS hung a server that shook hands first (VD2)

2027-01-09

**Found by.** An independent tester of [QD3's first fix](held-ends-used-up-a-servers-workers.md).

**How it showed.** A server shook hands in `accept`, and had four workers. A library's fifth call hung.

**Cause.** The block took any byte of the server's for a sign that it had a worker free.

**Fix.** It [asks the far agent](../../decisions/an-end-needs-a-word-or-no-reader.md), which sees the request lie unread. The job fails after about 6 s, and is told to call `CloseWrite`. With that it completes. The finder's unchanged job cannot, since it makes the calls of [VD3](a-retry-ended-the-failed-try-cleanly.md).

**Tests.** `TestAServerThatWaitsForAHeldEndGetsAResetAndItsJobAnError` and `TestALibrarysCallsInTurnShareAServerWithOneWorker`.
