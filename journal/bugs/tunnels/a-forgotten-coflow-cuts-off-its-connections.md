# A forgotten coflow cuts off the connections of hosts that had left before it (RL1)

2027-01-10

Status: open

**Found by.** A model's reading of the mend for hosts that return to a forgotten coflow.

**How it shows.** Both hosts of a connection are cut off from the leader. Over 3 s later its coflow is registered. The job gives its word, and the record goes after `retain-for`. When the hosts return, the connection is reset. That was also staged once on real processes, with a tunnel.
Both programs get an error, so no stream ends short and clean.

**Cause.** A host resets the flows of a coflow that the leader has forgotten, since it may have been cancelled. The leader keeps the ending for longer only in the record of an unsettled count. A count [does not wait](../../decisions/a-count-settles.md#reopening) for a host that had left before its coflow began.

**Options,** none built. The log could keep the IDs of cancelled and failed coflows for as long as a host is absent, and call the others finished. That needs a bound of its own. Letting the flows of every forgotten coflow go on would let a cancelled one run.

**Test.** `TestAConnectionOutlivesAFinishedCoflowThatIsForgottenUnheard` in `internal/sched/host`, whose second case is marked.
