# A connect reset another thread's TLS socket as it closed (QB1)

2027-01-09

**Found by.** An independent tester of the clients' fixes.

**How it showed.** Eight threads fetched over HTTPS, and 14 of 15 blocks failed.

**Cause.** Between the descriptor's close and the stream's, the socket looked as if it had been left behind.

**Fix.** A socket is in use until its close returns.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_connect_resets_no_socket_that_is_being_closed`.
