# A close after a failed write ended a stream cleanly (K21)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A write timed out, in Python or Go. The job noted that, closed the socket, and failed later or tried again. The server read a part, and then a clean end.

**Cause.** No error was in flight at the close.

**Fix.** A connection whose last write has failed is reset.

**Cost.** See [the review that found it](more-ways-to-a-short-clean-end.md).

**Tests.** `TestGosCoflowResetsAConnectionWhoseLastWriteFailed`, and the case `a_send_that_timed_out` of `TestHowAPythonBlockEnds`, in `internal/agent/tunnel`.
