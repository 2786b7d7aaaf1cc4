# TLS's `CloseWrite` waited for an agent (QG2)

2027-01-09

**Found by.** An independent tester of [QF6's fix](a-wrapper-failed-whole-fetches-in-tls.md), which caused it.

**How it showed.** A cut of 6 s cancelled a sound Go block.

**Cause.** The block asked the far agent within the 5 s that TLS gives its closing message.

**Fix.** That is undone. Only a wrapper's `CloseWrite` asks, before it sets its own deadline.

**Test.** `TestTheCloseWriteOfTLSWaitsForNoAgent`.
