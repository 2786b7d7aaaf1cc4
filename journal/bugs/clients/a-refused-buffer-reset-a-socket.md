# A refused buffer reset a socket (K65)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** `sendall` refused a view that was not contiguous, and the program sent a copy in its place. The block reset the socket and raised, although nothing was missing.

**Cause.** [K44's fix](an-interrupted-write-ended-cleanly.md) took every exception but `TypeError` for a write that had been cut short.

**Fix.** `BufferError` is a bad argument too. A `ValueError` still resets, since a signal's handler may well raise that.

**Cost.** None.

**Tests.** `TestHowAPythonBlockEnds/a_sendall_that_refuses_its_argument_cuts_nothing_short` in `internal/agent/tunnel`.
