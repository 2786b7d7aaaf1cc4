# Held ends used up a server's workers (QD3), and a late hang-up fails a block (QD4)

2027-01-09

**Found by.** An independent tester of the fixes of [GB2](tls-tickets-pass-for-an-answer.md) and [GB6](library-close-drops-close-notify.md), which caused them.

**How QD3 showed.** A library made calls in turn over TLS, each on a connection of its own. The server had four workers, and the fifth call hung.

**Cause.** Each worker waited for an end that the block held until the job's return.

**A fix that we undid.** Once a server had ignored a library's new connection for 250 ms, the block sent it the ends of those that were closed after an answer in TLS. That [lost data](a-retry-ended-the-failed-try-cleanly.md), and [missed some servers](tls-calls-hung-a-server-that-shook-hands-first.md).

**Fix.** Those connections [are reset](../../decisions/an-end-needs-a-word-or-no-reader.md), with TLS or without, and the block fails with the remedy, which is `CloseWrite`.

**Tests.** `TestAServerThatWaitsForAHeldEndGetsAResetAndItsJobAnError` and `TestALibrarysCallsInTurnShareAServerWithOneWorker`.

**QD4 is open,** as part of U14. A server that answers, waits over 250 ms and closes without reading the closing message fails the block. We kept GB6's fix, since without it a strict server drops a whole upload while the block completes. To serve both, the agent must tell how many bytes were unread. `TestAServerThatLeavesOnlyTheClosingMessageUnreadFailsNoGoBlock` is expected to fail.
