# Closing idle connections fails a block of HTTPS (GB3)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it shows.** 8 concurrent HTTPS GETs, read whole, with defer CloseIdleConnections() fail the Go block: in place 17/40 (HTTP/2) and 6/40 (HTTP/1); tunnels 2/40 (HTTP/2).

**Control,** which passes: no CloseIdleConnections (120/120 complete).

**Cause,** by reading. A spare dial is closed during its TLS handshake. underTLS is unset, so trailer() is 0, and the server's hello is 'an answer unread'.

**Still open.** No fix has been tried, and it has no test yet.
