# A connection that ran at the floor was abandoned (N15)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** One agent of a connection in place was dead for longer than the idle time-out. The connection went on at the floor, and its coflow failed as abandoned.

**Cause.** Since [the fix of N1](a-frozen-agent-kept-a-coflow-active.md) only counts defer that time-out. The living agent grants the floor through a flow that adds to no count, because the other agent may count the same bytes when it is back.

**Fix.** A grant to such a flow marks its coflow as having moved, in the field of reports that [slow readers](a-slow-reader-was-abandoned.md) use. It costs nothing more.

**What remains.** If both agents are dead, nobody can tell the leader.

**Tests.** `TestACoflowThatMovesAtTheFloorIsNotAbandoned` in `internal/agent/inplace`. It also checks that the coflow is abandoned once the connection stands still.
