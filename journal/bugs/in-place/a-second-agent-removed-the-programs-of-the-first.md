# A second agent removed the programs of the first (A110)

2027-01-06

**Found by.** The tester who checked every promise.

**How it showed.** A second agent was started for a host, with no `in_place.interfaces`, and exited because its address was in use. Connections that the first agent had claimed then ran at 40 to 85 times their port's capacity.

**Cause.** An agent set up or removed the kernel's programs before it found out that another was running.

**Fix.** It first checks that its address and its socket are free.

**Cost.** None. Two agents that start within the same few milliseconds can still both pass that check.

**Test.** `TestASecondAgentLeavesTheProgramsOfTheFirstAlone` in `internal/agent/inplace`.
