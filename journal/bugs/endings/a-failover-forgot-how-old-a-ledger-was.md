# A failover forgot how old a ledger was (N52)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** The simulator's `torture`.

**How it showed.** A coflow failed for a host's lost record, although it was registered after that host's reboot, or although the host was new.
In seed 840029 of `torture --scale 250` a host rebooted, and then heard no lease for a minute, while leaders came and went.

**Cause.** Only the leader that gave out a coflow's ticket can tell that [a ledger](a-lost-disk-hid-a-lost-connection.md) is older. It told the agent so in a lease, and nobody else. If no lease arrived, the finding died with the leader.

**Fix.** The leader also commits the finding, unless the agent has reported it already. It names the ledger, and a later leader uses it for reports with that name alone.
The name is a hash of the ledger's place, the machine's boot and the moment at which the records begin. So it outlives a restart of the agent, and changes whenever records are lost.
The log thus says just what a late lease would have said, and no coflow completes that could not have before.

A leader also finds that a ledger from before its own start is older than all of its IDs. For that it [waits for a commit of its own](a-paused-leader-dated-a-ledger-by-its-start.md).

**Cost.** Reports have one more number. The log has a new command, about once for each reboot or join, and snapshots have a row for each such host.

**What remained.** [The coflow's leader may never have heard the new agent](a-failover-forgot-how-old-a-coflow-was.md) (N60), and [a new host may first be heard by a later leader](a-failover-forgot-that-a-host-was-new.md) (N61).

**Tests.** In `internal/sched/plan`: `TestAFailoverFailsNoCoflowThatIsYoungerThanTheRecord` and the four after it. `TestTheLogTellsTheNextLeaderHowOldALedgerIs` in `internal/agent/tunnel`,
and `TestTheBestDatingOfEachHostsLastLedgerSurvivesASnapshot` in `internal/coordinator/registry`.
