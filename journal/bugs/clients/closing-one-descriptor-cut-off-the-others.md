# Closing one descriptor cut off the others (K22)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A Python program gave its socket to a command, a forked process or a duplicate, and closed its own copy. The other writer got a broken pipe. `multiprocessing` could not pass a socket at all. The server read a part, and then a clean end.

**Cause.** The fix of K10 shut the socket down at `close`, and the socket's class was new to `multiprocessing`.

**Fix.** `close` shuts nothing down. While a duplicate or a child may write, the end waits for the block's end. The class is registered.

**Cost.** See [the review that found it](more-ways-to-a-short-clean-end.md).

**Tests.** The case `closing_one_descriptor` of `TestHowAPythonBlockEnds`, in `internal/agent/tunnel`.
