# TLS's tickets pass for an answer (GB2)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it shows.** In Go, a TLS 1.3 upload that times out unanswered and is closed ends cleanly: with Connect and a retry (block complete), and with DialContext even when the job returns an error. That holds in place and through tunnels.

**Control,** which passes: TLS 1.2.

**Cause,** by reading. Conn.Read takes session tickets for an answer. They follow the handshake with OpenSSL, or a Go server that asks for client certificates (used here).

**Still open.** No fix has been tried, and it has no test yet.
