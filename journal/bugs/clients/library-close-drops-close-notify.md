# A library's close drops TLS's closing message (GB6)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it showed.** A whole, answered TLS upload through DialContext gives a strict server SSLEOFError, while the block is complete. That holds in place and through tunnels.

**Control,** which passes: Connect.

**Cause.** `Close` dropped every library's closing message, lest it cross the server's own close.

**Fix.** Only net/http's is dropped. Any other goes when the job succeeds, unless the server has answered and hangs up within 250 ms.

**Cost.** A block whose server of TLS stays on takes up to 250 ms longer.

**Test.** `TestALibrarysAnsweredUploadEndsWithTheClosingMessageOfTLS`. The tests' strict server had not been strict, since Go's TLS takes `io.ErrUnexpectedEOF` between records for the end.
