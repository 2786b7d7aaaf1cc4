# A flow that could not move passed the meter (G61)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader repeated [G37's case](coflows-stalled-while-they-opened-again.md) in the simulator, with 500 coflows on a port of 1 Mbps that had several flows each.
They stalled for 1.9 s if some of their readers rested, and for 1.7 s if some of their flows went to a dead host.

**Cause.** A stalled coflow opened whichever flow came first in a list. One with a resting reader then passed for a flow that could move, and those to a dead host took the turn again and again.

**Fix.** It opens a flow that has bytes and whose reader did not rest when last heard of. Among those it takes the healthier peer, and then the longer wait. An open flow no longer counts while its reader rests or its peer is silent.

**Cost.** None beyond G37's bound. A sender still cannot know whether a reader that has never had a byte will read.

**Test.** `TestTheFlowThatOpensOutOfTurnIsOneThatCanMove` in `internal/lab/sim`.
