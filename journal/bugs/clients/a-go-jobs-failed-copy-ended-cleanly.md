# A Go job's failed copy ended cleanly (K42)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** An `io.Copy` from a file or from `net.Buffers` to a `Conn` timed out, and the job went on. Its server read a clean end after a part, and the coflow completed.

**Cause.** Both found the socket within the `Conn`, and wrote to it behind [the watch on failed writes](a-close-after-a-failed-write-ended-a-stream-cleanly.md).

**Fix.** `TCPConn` is a field and is no longer embedded, and `SyscallConn` hides the way that a file takes. A file still goes by `sendfile`, through `ReadFrom`.

**Cost.** `net.Buffers` makes a system call for each buffer.

**Tests.** `TestGosCoflowSeesAFailedCopy` in `internal/agent/tunnel`.
