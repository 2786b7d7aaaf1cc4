# A stop failed what a kill spared (A90)

2027-01-06

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** The outside audit.

**How it showed.** A tunnel or a pooled connection ended while the link between its agents was cut. Both programs had read everything. The entrance's agent was stopped in good order before the link came back, and the coflow failed.

**Cause.** A killed entrance leaves the connection open in its tally, and the leader [compares its account with the exit's](../endings/a-park-died-with-its-agent.md). One that stopped recorded a loss for each open connection, and a loss is final.
Plain tunnels also gave the leader no accounts, so they failed at a kill too, unless the exit had heard its answer acknowledged.

**Fix.** An agent that stops gives an account of each connection with which the client is done, and leaves that open in its tally, as a kill would. All others are losses, as before.

A tunnel's client is done if it has ended its stream, has read all that came, and has either been shown the end of the answer or closed its socket. One that still waits for that end gets a reset, so its coflow must fail.
A tunnel that lasts 200 ms gives this account ahead of time, for a kill. Its exit gives the leader its own if the tunnel breaks after the server has ended its stream, and has been shown the end of the client's.

**Why that is safe.** The stop itself settles nothing. The coflow completes only if the exit has finished the connection, or gives the same two numbers, and [neither of those can become false](../endings/a-binding-ended-unheard-and-its-exit-died.md).

**What is left.** For a kill, the entrance looks at a tunnel's client when its stream ends, but not before 200 ms, and again when it is shown the end of the answer. One that reads or closes between those looks has no account at a kill, though it has at a stop.
Polling every half-closed client would cost each long download five look-ups a second.

**Cost.** If such a connection has lost bytes after all, the coflow fails later: about 3 s after the host has a new agent, or as abandoned if it gets none. A seal that accepts broken connections waits for that agent too.
A tunnel that lasts 200 ms may add a goroutine and a line to the entrance's ledger. No format has changed.

**Tests.** In `internal/agent/tunnel`: `TestAConnectionThatWasParkedInACutFailsNothingWhenItsAgentIsStopped` and `TestWhichTunnelsOutlastTheirEntrancesEndInACut`. Half of the latter's cases must fail the coflow, as must `TestAStopInACutHidesNoLossOfAPooledConnection`.
