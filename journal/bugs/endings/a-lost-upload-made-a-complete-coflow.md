# A lost upload made a complete coflow (T2, A1, T20)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** The outside review of `089a240`.

**How it showed.** A program wrote 2 MB to a tunnel, and closed it with no error. Either agent restarted, or no server listened. The server read nothing, and the coflow was `complete`.
The documents excused this, "since its program has seen the reset". But a program that has closed sees no reset.

**Cause.** The leader asked only that no host had anything open. A connection that broke, or that died with its agent, was no longer open.

**Fix.** A coflow now needs proof that each connection ended well, unless its seal accepts broken ones.

An agent keeps a *tally* for each coflow: how many connections it has opened, how many of them a program could write to, how many are over, and whether one was lost. The numbers only rise, so copies merge in any order.
The entrance answers for a tunnel, and both ends for a connection in place. The leader completes a coflow once every tally is settled. It fails the coflow for a loss, or for a tally that a dead agent has left open.

A tally must outlive its agent, also when no leader listens. Each of three places covers the loss of the other two.

| place | when it is written |
| --- | --- |
| the leader's checkpoints | The agent reports at once when a coflow's first connection begins. |
| the agent's file `connections` | Before a port is announced. It is synced within 250 ms, and before the port is announced while no leader answers. |
| the tunnel's exit, and its own file | The forward flow's header carries the tally. The exit adds how many tunnels it has finished, and tells the leader only when the entrance may have died. |

The exit's count matters in both directions. It proves a loss that only the entrance knew of. It also saves a coflow whose connections ended well in an outage, before the entrance lost its disk.
For that reason the leader waits 3 s after a new agent's first report before it fails a coflow for an open tally.

Connections in place outlive their agent. The kernel keeps a random number beside their notes, and a tally names it. A successor with the same number has inherited the connections. After a reboot it has not, and the coflow fails.

The file says since when it is complete. If a host's is younger than the coflow, and no leader heard the host until then, the host may have forgotten connections.
Its exits speak for those, so the leader then [waits for all hosts](../counts/a-silent-exit-hid-a-lost-tunnel.md). If a second host has forgotten too, and nobody knows of any connection on a host that the seal names, the coflow fails.

**An open port counts as a connection.** The kernel accepts connections before the agent sees them, so a program can write and leave while the agent stands still. After a kill nobody can tell whether one did.
The same held with no fault when a port closed at the seal (T20), so a port now accepts its backlog before it closes.

**What was rejected.**

- An entry for each connection, as for a stream. A long-lived `forward` would reach the bound on acknowledgements, and a pool has a binding for every fetch.
- Failing every coflow that names a host which has restarted. Nearly all of those have lost nothing.
- Failing a coflow because one named host has forgotten, and no connection of it is known. The first run of the black-box audit failed three coflows so, whose agent had been down and had refused their only connection.
- Sparing a refused connection whose program has written nothing yet. Its write can come between the agent's look and the reset.

**Cost.** Coflows fail that used to complete: all with a broken or refused connection, and those whose port was open, though idle, when its agent was killed.
A tunnel waits for three appends to a file before its first byte moves. While no leader answers it waits for their syncs too, each for at most 250 ms. A stalled or full disk stops no connection.
A host sends up to one more urgent report for each busy period of a coflow, and a checkpoint has one more row for each host with connections. Reports, leases, checkpoints, seals and tunnels' headers have new fields.

**Since then** the file has [moved to memory](a-lost-disk-hid-a-lost-connection.md), and a host that has forgotten fails its coflows. The README lists what is still open.

**Tests.** In `internal/agent/tunnel`: `TestAnUploadThatWasLostMakesNoCompleteCoflow`, and those of `losses_test.go`, such as `TestNoMishapHidesALostUpload`, `TestNoMishapFailsACoflowWhoseConnectionHasEndedWell` and
`TestAConnectionInTheBacklogAtTheSealIsCarried`. In `internal/agent/inplace`: `TestARebootFailsACoflowWithAConnectionOpen` and `TestALostDiskFailsNoCoflowInPlace`. `internal/sched/plan/losses_test.go` tests the leader's rules.
The audit no longer excuses a complete coflow with a broken tunnel, so `shufflefair torture` checks the rule too.
