# A TLS socket with no name could not send (R34)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** `context.wrap_socket(s).sendall(part)` raised `AttributeError`.

**Cause.** [The fix of K31](a-failed-write-through-tls-ended-cleanly.md) replaced the method with one that did not keep its socket alive.

**Fix.** The socket gets a subclass, whose methods are ordinary ones.

**Cost.** `type()` of such a socket is a subclass of `SSLSocket`.

**Tests.** The case `a_tls_socket_needs_no_name` of `TestHowAPythonBlockEnds`.
