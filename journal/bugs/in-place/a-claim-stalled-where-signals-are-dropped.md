# SD4: A claim stalled where signals are dropped

2027-01-10

**Found by** the tracer of flaky tests, who ran the claims of `TestALabelIsRelayedWhereSignalsAreDropped` in a loop on crowded cores, at c6773075.

**How it showed.** Each round claims one pooled connection for a coflow, fetches 20,000 bytes, does the same for a second coflow, and releases it. A middlebox drops the kernels' signals. Once in about 7,400 rounds, a fetch got none of its bytes before the round's 20 s were over.

The failing run shows this much:

- It came after 1,036 sound rounds on that connection, in the round's first fetch. So its claim followed a release.
- The request reached the server. Only the answer stood still.
- Neither agent logged anything between its start and the test's end. The coordinator led in one term throughout.
- Three loops beside it passed: 1,217 rounds with signals dropped and a new connection each time, and 2,478 and 1,747 with signals passed.

**Cause.** Not traced. An earlier hang of the same test came 6 times in 2,576 rounds, and then in none of 5,577 once `hasMissed` was added. This may be what is left of it, or another bug.

**Fix.** None yet.

**Test.** None, since it is too rare. [The patch](a-claim-stalled-where-signals-are-dropped.patch) adds the loop: run `go test -run TestClaimsInALoop ./internal/agent/inplace` as root, on busy cores. The next step is to print both kernels' lanes and both agents' claims once a connection has stood still for 5 s.
