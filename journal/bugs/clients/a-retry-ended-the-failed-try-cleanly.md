# A library's retry ended its failed try cleanly (VD3)

2027-01-09

**Found by.** An independent tester of [QD3's first fix](held-ends-used-up-a-servers-workers.md), which caused it. 0.3.0 has it too.

**How it showed.** An upload over TLS failed half way, and its job tried again. The serial server read the first half and a clean end.

**Cause.** The block sent held ends to a server that ignored a new connection, if they had been answered. TLS's tickets passed for an answer, and a real one would have proved no more.

**Fix.** Such a server [gets a reset](../../decisions/an-end-needs-a-word-or-no-reader.md), and the job an error that names the remedy.

**Test.** `TestAServerThatWaitsForAHeldEndGetsAResetAndItsJobAnError`.
