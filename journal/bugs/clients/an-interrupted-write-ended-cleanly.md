# A write that a signal had interrupted ended cleanly (K44)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A signal's handler raised in the middle of a `sendall`, a `sendfile` or a file's write, and the Python job caught that and went on. The server read a clean end after a part, and the coflow completed.

**Cause.** [Only an `OSError`](a-files-failed-write-ended-cleanly.md) counted as a failed write.

**Fix.** Every exception counts, except that of a bad argument.

**Cost.** None.

**Tests.** The case `a_write_that_a_signal` of `TestHowAPythonBlockEnds`.
