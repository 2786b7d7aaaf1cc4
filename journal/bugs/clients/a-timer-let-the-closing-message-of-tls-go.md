# T300: A timer let TLS's closing message go

2027-01-09

**Found by.** The author of the timer, who listed it as a limit.

**How it showed.** A TLS server saw a clean end of a failed upload if the job stalled for 100 ms inside `tls.Conn.Close`.

**Cause.** A record that looked like the closing message was held, and taken for data or for `CloseWrite` if no `Close` followed in time.

**Fix.** The timer is gone. For such a record, `Conn` asks [which method of `tls.Conn` is calling](../../decisions/explicit-ends-in-go.md).

**Cost.** A walk of the stack for an alert, and for two bytes of data in TLS 1.3. Those no longer wait 100 ms.

**Tests.** `TestAStallInTheCloseOfTLSEndsNoFailedUploadCleanly` in `internal/agent/tunnel`.
