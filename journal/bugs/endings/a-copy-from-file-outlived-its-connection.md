# A copy from File outlived its connection (T132)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A Go job took `conn.File()`, as for a command's output, and closed the connection. If the copy stayed open, `Coflow` never returned. If the copy was to read the answer, it lost a byte and was reset.
If the server had half-closed and the job then failed, the server read a clean end after a part of the bytes.

**Cause.** [As in Python](a-copy-of-a-descriptor-outlived-its-socket.md), the client took its own descriptor for the last. It ended and reset a stream by closing that, and read from it to learn whether the server had hung up.

**Fix.** `Conn.File` notes that there is a copy. `Close` then leaves the socket alone until the job ends. A clean end is sent with `shutdown`, and a reset with a `connect` to no address, so neither waits for other descriptors.

**What is left.** The standard library calls `SyscallConn` for its own ends, so a job that duplicates the descriptor through that is not noted. Its stream still ends with the job.

**Cost.** None without `File`. The client now imports `golang.org/x/sys` on Linux.

**Tests.** `TestGosCoflowEndsACopyOfAConnection` in `internal/agent/tunnel`.
