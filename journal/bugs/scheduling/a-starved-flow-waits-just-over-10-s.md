# A starved flow waits just over 10 s (RG6, open)

2027-01-09

**Found by.** An independent tester.

**How it shows.** Behind endless flows, 4 to 16 of about 700 unclaimed connections got no byte for 10.0 to 10.1 s. The promise is 10 s.

**Cause.** `probeIfStalled` begins a flow's probe only at the first review after those 10 s. Its test allowed 200 ms more.

**Still open.** Probing a second sooner passes the new test, the simulator's headline figures and three harsh seeds. It shifts every simulated run with a starved flow, and there was no time to play the others, so it was left out.

**Test.** `TestEachFlowGetsAByteInEveryTenSeconds` is expected to fail.
