# A copy of a descriptor outlived its socket (R33)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A Python program took `os.dup(s.fileno())`, closed the socket, and left the copy open. The block waited for ever. If the program wrote a part through the copy, closed it and then failed, its server read a clean end.

**Cause.** `close` knew only of `s.dup()` and of children. Seeing no other holder, it made the socket's end a clean one and let go of it. The copy then decided when the stream ended.

**Fix.** If the program has asked for the descriptor, `close` looks through the process's descriptors for a copy, and leaves the end to the block if it finds one. It looks at children's children too.
A reset no longer waits for the last descriptor: Linux resets a socket at a `connect` to no address.

**What is left.** A descriptor that the program has sent to an unrelated process, or left with an orphan, cannot be seen. Its stream ends as in TCP, when that process closes it. Send a copy from `s.dup()` to avoid that.

**Cost.** Closing a socket whose descriptor was asked for, as `select` and asyncio do, takes an `fstat` for each descriptor of the process.

**Tests.** In `internal/agent/tunnel`: `TestAPythonBlockEndsACopyOfAClosedSocketsDescriptor`, and in `TestHowAPythonBlockEnds` the cases on a copy and on a grandchild.
