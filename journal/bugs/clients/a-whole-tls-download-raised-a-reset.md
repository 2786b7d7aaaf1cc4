# A whole TLS download raised a reset after a half-close (QB2)

2027-01-09

**Found by.** An independent tester of the clients' fixes.

**How it showed.** The job read 5,000 of 5,000 bytes, and its last read raised.

**Cause.** [U2's fix](a-tls-download-took-a-reset-for-its-end.md) took a socket that is no longer connected for one that was reset. One that has ended both ways looks the same.

**Fix.** The socket asks with `TCP_INQ` whether the peer's end has come.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_half_closed_tls_socket_tells_an_end_from_a_reset`.
