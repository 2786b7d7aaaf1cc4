# One frozen agent kept a coflow active for ever (N1)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** An agent froze in the middle of a flow. The coflow never ended, and the flow's healthy end never got an error.

**Cause.** The frozen host's kernel keeps the link up, so its peer went on reporting a backlog. The leader took any backlog for a sign of life.

**Fix.** Under the default policy a backlog moves every second, so only movement defers the idle time-out. The baselines may starve a coflow. Under those a backlog still counts, but only while both ends report one,
and a silent host's report lapses after a minute. The healthy end fails with its coflow.

**Cost.** A pause that outlasts the idle time-out now fails the coflows that have nothing else to move.

**Tests.** `TestAnAgentFrozenForGood` in `test/blackbox`, and `TestABacklogAloneDoesNotKeepACoflowAlive` in `internal/sched/plan`.
