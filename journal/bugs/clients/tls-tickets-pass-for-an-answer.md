# TLS's tickets pass for an answer (GB2)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it showed.** In Go, a TLS 1.3 upload that times out unanswered and is closed ends cleanly: with Connect and a retry (block complete), and with DialContext even when the job returns an error. That holds in place and through tunnels.

**Control,** which passes: TLS 1.2.

**Cause.** Any byte that was read counted as an answer, and an answer under TLS let a library's `Close` end the stream at once. Session tickets follow the handshake with OpenSSL, or with a Go server that asks for client certificates.

**Fix.** Under TLS, bytes are an answer only if TLS did not read on after them, and was not in its handshake. No library's end leaves before its job's, [but for HTTP's](../../decisions/explicit-ends-in-go.md#ends-that-leave-before-the-job-returns). A library's connection whose last read timed out counts as broken, if the job has several.

**Cost.** Such a library's closed connections stay open until the job returns, up to 4,096.

**Tests.** `TestSessionTicketsAreNoAnswerToAGoJob`, and `TestAFailedGoJobResetsALibrarysServerThatHasAnsweredAndReadsOn` for the same guess without TLS.
