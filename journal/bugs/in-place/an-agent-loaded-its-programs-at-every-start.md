# An agent loaded its programs at every start (A72)

2027-01-05

**Found by.** The outside audit.

**How it showed.** In the outside audit an agent that schedules in place took up to 1.4 s to start on crowded cores, and any other at most 0.24 s. Its host's streams stood still meanwhile.

**Cause.** Each start read the kernel's types, fitted nine programs to them, had those verified, and replaced the links to the tracepoints. Loading alone takes 130 ms of a core, before the agent listens.

**Fix.** The programs are pinned too, under a hash of their object. A successor uses them if all are there, use the pinned maps, and it has the capabilities to load them itself. It leaves alone a link that already runs them.
On crowded cores a restart took 0.2 to 0.4 s, where it had taken up to 1.4 s; on idle ones 30 ms against 100.

Serving streams while the programs load was the other way. But other hosts would see the agent's links, and take their connections off the floor before it could grant anything.

**Cost.** The first start after a boot, or with other programs, loads as before. An earlier release's `in-place remove` leaves the programs' pins, which are attached to nothing, but keep the maps' memory.

**Tests.** `TestARestartedAgentLoadsNoPrograms` and `TestPinnedProgramsThatDoNotFitAreReplaced` in `internal/agent/inplace`.
