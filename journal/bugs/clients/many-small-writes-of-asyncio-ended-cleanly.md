# Many small writes of asyncio ended cleanly (K62)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** On Python 3.13 a task gave a writer 50,000 pieces, closed it, and returned without `wait_closed()`. The server read a clean end after 6,144 bytes, and the block succeeded.

**Cause.** From 3.12 on, asyncio offers the kernel at most 1,024 buffers at a time. The block took a `sendmsg` that sent all of those for an empty writer.

**Fix.** It asks the transport how much that holds.

**Cost.** None.

**Tests.** `TestHowAPythonBlockEnds/many_small_writes_in_an_asyncio_writer_are_sent_or_missed` in `internal/agent/tunnel`. It shows the bug only where `python3` is 3.12 or later.
