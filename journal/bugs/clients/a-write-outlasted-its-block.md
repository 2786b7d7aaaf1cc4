# A write outlasted its block (K43)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A Python block or a Go job returned while another thread was still in a write. The server read a clean end after a part, and the coflow completed.

**Cause.** The block half-closed the socket under that write.

**Fix.** The end waits a second for a write that is under way, which may be about to return, and otherwise resets the connection. In Python that covers `sendall` and `sendfile`, and also a `close` or `shutdown` by another thread. In Go it covers `Write` and a copy from a regular file. A thread that is between two writes cannot be seen.

**Cost.** A counter for each write, and up to a second at the end of such a block.

**Tests.** The case `a_write_that_outlasts` of `TestHowAPythonBlockEnds`, and `TestGosCoflowResetsAConnectionWhoseWriteOutlastsTheJob`.
