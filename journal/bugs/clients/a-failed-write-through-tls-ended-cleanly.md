# A failed write through TLS ended cleanly (K31)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A TLS socket's `sendall` timed out, and the program went on. The server read a clean end after a part, and the coflow completed.

**Cause.** Only the plain socket noted a failed `sendall`. See [K25](a-failed-python-job-ended-its-tls-stream.md).

**Fix.** The TLS socket's is noted too, and the connection is reset.

By reading, a TLS socket that the block had closed for a failing job could still read from its descriptor's number, which another file might have by then. It is now closed with its TLS state.

**Cost.** The fix names one more private method, `_real_close`.

**Tests.** The case `a_send_through_tls` of `TestHowAPythonBlockEnds`.
