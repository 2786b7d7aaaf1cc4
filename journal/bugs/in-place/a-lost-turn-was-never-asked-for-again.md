# A lost turn was never asked for again (ZW13)

2027-01-10

**Found by.** A tester of the outside world.

**How it showed.** A host's interface was deleted and made again. Downloads from a store fell from 60 Mbps to the trickle, and stayed there until the agent restarted.

**Cause.** A stream asked once, and noted that it was in the queue. Only its turn cleared that note, and the agent could not run a turn on an interface that had gone.

**Fix.** The note holds for one round, and the agent begins a round every 100 ms. A stream that still waits then asks again with its next ACK, for which the trickle provides. The agent's queue keeps one place for each connection, and takes the newest request for it.

Running a failed turn again on another interface would have mended only this trigger. A turn is lost just as well when its socket is not found for a moment, which the agent cannot tell from a connection that has closed.

**Cost.** One look into a map for each turn, and at most one more record in the ring for each waiting stream and round.

**Test.** `TestConnectionsGoOnOverANewInterface` in `internal/agent/inplace/external`.
