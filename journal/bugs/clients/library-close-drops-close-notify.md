# A library's close drops TLS's closing message (GB6)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it shows.** A whole, answered TLS upload through DialContext gives a strict server SSLEOFError, while the block is complete. That holds in place and through tunnels.

**Control,** which passes: Connect.

**Cause,** by reading. Close calls dropAlert, after Write reported the alert as written.

**Still open.** No fix has been tried, and it has no test yet.
