# A duplicate ended a failed job's TLS (K63)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A job wrapped `s.dup()` in TLS, failed, and called `unwrap()` or closed its asyncio writer on the way out. The server read TLS's closing message after a part of the stream.

**Cause.** [K45's fix](a-duplicate-ended-a-failed-stream-cleanly.md) led a copy's writes and `shutdown` to the original socket, but not its other ways to end a stream.

**Fix.** All of them ask the original, through one method.

**Cost.** None.

**Tests.** `TestHowAPythonBlockEnds/a_failed_job_ends_no_stream_through_a_wrapped_duplicate` in `internal/agent/tunnel`.
