# A file's failed write ended cleanly (R31)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A write to a file of `makefile`, or a `sendfile`, timed out, and the program went on. The server read a clean end after a part, and the coflow completed.

**Cause.** Only `sendall` was watched ([K31](a-failed-write-through-tls-ended-cleanly.md)).

**Fix.** Both are noted, also with TLS, and the connection is reset. A `sendfile` is forgiven once another of the same file succeeds, and a program's own `send` may always be tried again.

**Cost.** A program that repeats a file's write or flush after a time-out fails its block. Each `send` makes one more call in Python.

**Tests.** The cases `a_files_write`, `a_sendfile` and `a_job_may_go_on` of `TestHowAPythonBlockEnds`.
