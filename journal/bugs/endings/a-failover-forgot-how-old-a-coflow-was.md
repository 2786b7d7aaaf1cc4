# A failover forgot how old a coflow was (N60)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** The outside audit.

**How it showed.** A coflow failed for a host's lost record, although it was registered after that host's reboot. Its leader was replaced before it had heard the new agent, or before it had [saved what it heard](a-failover-forgot-how-old-a-ledger-was.md).
In the outside audit's run 629, twelve coflows failed so, under a leader that lasted a quarter of a second.

**Cause.** The next leader knew the ledger's age, but not the coflow's. The log had only a wall time, [which proves nothing](a-lost-disk-hid-a-lost-connection.md).

**Fix.** Each member reads the others' monotonic clocks every 2 s. So a leader knows, for each of those clocks, a time that it has passed: the reading, and the time since the answer came, less 0.1% for drift.
It puts those times into each registration, before there is any ticket. A later leader that finds its own clock there has a bound on the coflow's age, and compares that with the ledger's, as for a coflow of its own.

Every error makes the coflow older, which can only fail it:

- A delayed answer makes the time in the registration earlier. A delayed report makes the ledger younger.
- A clock is named by its machine's boot and its time namespace. So a member that restarts keeps its clock, and one that reboots has none in the log.
- A virtual machine's monotonic clock can stand still, or be put back. So the age by the wall clocks is taken if it is greater, and so is that by [a majority of the members' clocks](a-paused-machine-made-a-coflow-younger.md).
- A registration that redeems a provisional ticket bears no times, since the ticket is older than it.
- The age says nothing of other coflows, so no agent is told an ID because of it.

**Cost.** A registration has about 20 more bytes for each machine with a member, in the log and, until its coflow ends, in snapshots. Each member asks each other one question every 2 s.

**What remains** is N81, in the [README](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues): the same failure, where the leader finds no time on its own clock, or on too few others.

**Tests.** `TestAFailoverFailsNoCoflowThatIsYoungerThanAnUnheardRecord` and the next in `internal/sched/plan`, and `TestALaterLeaderKnowsWhichCoflowsAreYoungerThanAnUnheardReboot` in `internal/agent/tunnel`.
In `internal/coordinator`: `TestARegistrationBearsATimeThatEachMembersClockHasPassed`, `TestNoSingleClockMakesAnInheritedCoflowYounger` and `TestEachMemberReadsTheOthersClocks`.
