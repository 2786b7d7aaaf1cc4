# A failover forgot how old a ledger was (N52)

2027-01-05

**How it showed.** A coflow failed for a host's lost record, although it was registered after that host's reboot, or although the host was new.
In seed 840029 of `torture --scale 250` a host rebooted, and then heard no lease for a minute, while leaders came and went.

**Cause.** Only the leader that gave out a coflow's ticket can tell that [a ledger](a-lost-disk-hid-a-lost-connection.md) is older. It told the agent so in a lease, and nobody else. If no lease arrived, the finding died with the leader.

**Fix.** The leader also commits the finding, unless the agent has reported it already. It names the ledger, and a later leader uses it for reports with that name alone.
The name is a hash of the ledger's place, the machine's boot and the moment at which the records begin. So it outlives a restart of the agent, and changes whenever records are lost.
The log thus says just what a late lease would have said, and no coflow completes that could not have before.

**Cost.** Reports have one more number. The log has a new command, about once for each reboot or join, and snapshots have a row for each such host.

**What remains.** Both of these only fail coflows, and are in the [README](../README.md#known-issues).

- N60: the coflow's leader never heard the new agent, or was lost before either its lease or its commit got through. A fix needs a bound on each coflow's age that outlives its leader, on monotonic clocks.
- N61: a new host is first heard by a later leader than the one that added it. The log would have to mark hosts that nobody has heard, a blank agent's first lease would have to wait until that mark is removed, and a restored backup would have to drop all marks.

**Tests.** In `internal/sched/plan`: `TestAFailoverFailsNoCoflowThatIsYoungerThanTheRecord` and the four after it. `TestTheLogTellsTheNextLeaderHowOldALedgerIs` in `internal/agent/tunnel`,
and `TestTheBestDatingOfEachHostsLastLedgerSurvivesASnapshot` in `internal/coordinator/registry`.
