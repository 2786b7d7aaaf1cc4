# The next agent of an exit dialled a connection again (K130)

2027-01-06

**Found by.** A tester of the clients.

**How it showed.** A server handed each connection its next item, and closed. The exit's agent was killed just after it had dialled, and restarted. The server got the connection twice, nobody read the first item, and the coflow completed. A kill at a random moment did that in 1 of 40 tries.

**Cause.** An exit dials before it answers. The entrance marked a flow as taken only once it had the answer, so it offered the flow to the next agent as new.

**Fix.** The entrance notes the agent to which it first sends such an offer. To any later agent it offers the flow as one that has had a reader, which is refused. The connection is reset, and its coflow fails.
An offer on a link that the exit has already closed does not count, so a connection that is made while that agent is down still waits for the next.

A pool's `open` is refused in the same way. Its owner gets `broken`, and the coflow does not fail, since no program has connected.

**Cost.** A connection also breaks if the old agent died before it had read the offer, as after a pause or in a cut. One more system call for each tunnel. No format has changed.

**Test.** `TestTheNextAgentOfAnExitDialsNoConnectionAgain` in `internal/agent/tunnel`.
