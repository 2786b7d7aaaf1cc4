# A failed Go job ended its TLS stream cleanly (K15)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A Go job failed, and closed its `tls.Conn` on the way out. The server read a part, and then a clean end.

**Cause.** TCP's end was kept back, but not TLS's closing message.

**Fix.** That is kept back too. It is encrypted, so the call stack must show that `tls.Conn.Close` wrote it. Those of `net/http` pass.

**Cost.** See [the review that found it](more-ways-to-a-short-clean-end.md).

**Tests.** `TestAFailedGoJobEndsNoTLSStreamCleanly` and `TestAGoJobThatSucceedsEndsItsTLSStreams`, in `internal/agent/tunnel`.
