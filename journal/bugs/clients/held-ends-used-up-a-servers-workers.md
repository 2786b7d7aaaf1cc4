# Held ends used up a server's workers (QD3), and a late hang-up fails a block (QD4)

2027-01-09

**Found by.** An independent tester of the fixes of [GB2](tls-tickets-pass-for-an-answer.md) and [GB6](library-close-drops-close-notify.md), which caused them.

**How QD3 showed.** A library made calls in turn over TLS, each on a connection of its own. The server had four workers, and the fifth call hung.

**Cause.** Each worker waited for an end that the block held until the job's return.

**A fix that we undid.** Once a server had ignored a library's new connection for 250 ms, the block sent it the ends of those that were closed after an answer in TLS. That [lost data](a-retry-ended-the-failed-try-cleanly.md), and [missed some servers](tls-calls-hung-a-server-that-shook-hands-first.md).

**Fix.** Those connections [are reset](../../decisions/an-end-needs-a-word-or-no-reader.md), with TLS or without, and the block fails with the remedy, which is `CloseWrite`.

**Tests.** `TestAServerThatWaitsForAHeldEndGetsAResetAndItsJobAnError` and `TestALibrarysCallsInTurnShareAServerWithOneWorker`.

**QD3 stays open** for the finder's unchanged job, which passed in 0.3.0. That release sent the end at each `Close`, and so gave a server half an upload for the whole (VD3). The fix that we undid was the attempt to have both. The loss is worse, so the rule stays.
`TestALibrarysUnchangedCallsInTurnFailNoBlock` is expected to fail, for QD3 and VD2.

**QD4 is open,** as part of U14. A server that answers, waits over 250 ms and closes without reading the closing message fails the block. We kept GB6's fix, since without it a strict server drops a whole upload while the block completes. `TestAServerThatLeavesOnlyTheClosingMessageUnreadFailsNoGoBlock` is expected to fail.

**An attempt at QD4 that failed.** Before it sent the closing message, the block asked the far agent whether the server had read all else, and if so excused a later reset. The finder's case then passed, in place and through tunnels.
But so did a server that read an upload to its end, and reset the connection to refuse it: the coflow was `complete`. A close on an unread message and a deliberate reset are the same segment. We dropped the attempt, and `TestAResetInReplyToTheClosingMessageFailsAGoBlock` guards against its return.
