# A shutdown hid a write that was cut short (Q7)

2027-01-09

**Found by.** An independent tester of the clients.

**How it showed.** `sock_sendall` of 50 MB timed out, and the job shut its socket down. The server read 775,096 bytes and a clean end, and the coflow was complete.

**Cause.** A `shutdown` excuses a short `send`, since the program knows the count. Here only asyncio knew it. A `send` that had timed out was excused too.

**Fix.** The loop's `sock_sendall` is watched as a whole, as its `sendfile` was. A `send` that raises counts as cut short until another succeeds.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_shutdown_after_a_write_that_was_cut_short_is_a_reset`.
