# A pool that closed unconfirmed failed its coflow (U10)

2027-01-09

**Found by.** A second reader of the endings.

**How it showed.** Both programs had read everything. The pool closed while the exit's agent was paused or dead, and the coflow failed, in 6 of 6 staged cases.

**Cause.** The entrance gave up waiting for the exit, and took the pool's end for a break by the program.

**Fix.** It is a doubt, as a cut is, unless the entrance still has bytes that the program wrote.

**Cost.** Such a coflow is unverified even if its server had not read, unless the exit says so.

**What is left.** Three of that reader's ten coflows had no pool, and were not traced.

**Test.** `TestAPoolThatClosesUnconfirmedFailsNoCoflow` in `internal/agent/tunnel`.
