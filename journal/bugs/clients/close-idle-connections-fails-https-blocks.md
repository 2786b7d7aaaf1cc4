# Closing idle connections fails a block of HTTPS (GB3)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it showed.** 8 concurrent HTTPS GETs, read whole, with defer CloseIdleConnections() fail the Go block: in place 17/40 (HTTP/2) and 6/40 (HTTP/1); tunnels 2/40 (HTTP/2).

**Control,** which passes: no CloseIdleConnections (120/120 complete).

**Cause.** The block learnt of TLS only from its closing message. TLS writes none during its handshake, or while a write has yet to return. The server's hello or closing message then counted as an unread answer. The second case made `TestHTTPSCompletesAGoBlockOnlyByTheJobsWord` fail now and then.

**Fix.** The block knows TLS from its hello.

**Test.** `TestTLSThatIsClosedWithNoClosingMessageFailsNoGoBlock`.
