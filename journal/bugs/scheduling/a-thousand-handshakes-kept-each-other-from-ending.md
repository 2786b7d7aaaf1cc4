# A thousand handshakes kept each other from ending (A45)

2027-01-05. A review had once seen a stall of 1.47 s at 1,000 agents, in a run that was void. It was real.

**Found by.** The outside review of `089a240` suspected it, and an independent reader showed it.

**How it showed.** An agent with one thread and no links, as just after its start, opened 2,500 flows to 1,000 hosts. On a core of its own it was busy for 6 to 11 s, and no coflow that needed a new link moved meanwhile.
In one run most links never opened, and their flows failed after a minute.

**Cause.** Nothing bounded the handshakes that ran at once. They shared the processor, so all of them took over 400 ms, which is when a handshake is hedged. The hedges made them slower still. With no hedges the same work took 1.1 s.

**Fix.** An agent runs 32 dials or handshakes for each thread, and the others wait for a turn. The wait for a hedge starts with the turn, and coflows get turns in rotation.
A dial gives its turn up after 20 ms, and a handshake after 100 ms, so dead hosts hold up little. Small coflows now wait about 0.1 s in that case.
Bounding the handshakes alone was not enough: on a crowded machine the hedged dials then did the same.

**Cost.** For each thread, an agent begins only 1,600 dials a second to silent hosts, and 320 handshakes with peers that are paused or over 30 ms away.

**Tests.** `TestSmallCoflowsMoveWhileAHostDialsAllOthers` in `test/streams`, and `TestCoflowsGetTurnsInRotation`.
