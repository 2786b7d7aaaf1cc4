# Connections towards a paused agent only trickled (T17)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** They moved 5 kB a second, where a dead agent's would get the floor of 667.

**Cause.** An agent stood in for its peer only when their links had broken, and a paused agent's kernel keeps them up.

**Fix.** It also stands in once the peer has owed an answer for 2.5 s.

**Cost.** None.

**Tests,** in `internal/agent/inplace`. `TestAConnectionTowardsAPausedAgentGetsTheFloor`.
