# A Python block hung at its end (K10)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** With a socket that TLS had taken over, or that a forked process had inherited, the block waited until its coflow was abandoned.

**Cause.** The block half-closed the program's socket object, which did nothing once that was detached or closed. A close sends no end while another process holds the socket.

**Fix.** The block ends each socket with `shutdown`, on a descriptor of its own. A forked process ends neither the sockets nor the block, also when it exits through them.

**Cost.** One more descriptor for each socket.

**Tests.** `TestHowAPythonBlockEnds`, in the cases `a_socket_that_was_wrapped`, `a_forked_worker`, `a_forked_process` and `wrapped_sockets_in_turn`.
