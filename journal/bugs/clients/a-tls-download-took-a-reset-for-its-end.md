# A download through TLS took a reset for its end (U2)

2027-01-09

**Found by.** The developer, on looking for the known mistake of servers in the block's own sockets.

**How it showed.** On Python 3.11.7 a server reset its connection half way, and the job's `recv` returned a clean end.

**Cause.** Some versions of `ssl` report a reset as an end without TLS's closing message, and suppress that by default.

**Fix.** The block's TLS socket asks the kernel which it was. Our first version asked only whether the socket was still connected. That failed on Python 3.15, whose OpenSSL answers such an end with an alert, and so draws a reset. A server is not our code, and still needs `suppress_ragged_eofs=False`.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_download_through_tls_takes_no_reset_for_its_end`.
