# Held ends used up a server's workers (QD3), and a late hang-up fails a block (QD4)

2027-01-09

**Found by.** An independent tester of the fixes of [GB2](tls-tickets-pass-for-an-answer.md) and [GB6](library-close-drops-close-notify.md), which caused them.

**How QD3 showed.** A library made calls in turn over TLS, each on a connection of its own. The server had four workers, and the fifth call hung.

**Cause.** Each worker waited for an end that the block held until the job's return.

**Fix.** Once a server has ignored a library's new connection for 250 ms, the block lets go of libraries' connections to it that were closed after an answer in TLS. That relies on `DialContext`'s rule that the protocol marks the ends of its requests, as the last release did at every such close. Without TLS, a slow answer looks like a busy server, so those calls still hang, as they always have.

**Test.** `TestALibrarysCallsInTurnShareAServerWithOneWorker`.

**QD4 is open,** as part of U14. A server that answers, waits over 250 ms and closes without reading the closing message fails the block. We kept GB6's fix, since without it a strict server drops a whole upload while the block completes. To serve both, the agent must tell how many bytes were unread. `TestAServerThatLeavesOnlyTheClosingMessageUnreadFailsNoGoBlock` is expected to fail.
