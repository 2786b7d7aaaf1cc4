# A restore completed a coflow that had failed (N80)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** An independent reader.

**How it showed.** A coflow lost an upload and failed. The cluster was then recovered from a log, or restored from a backup, in which that coflow was still active. Under a strict seal it now completed.
An independent reader found this while attacking [the log's datings](a-failover-forgot-how-old-a-ledger-was.md).

**Cause.** An agent drops a coflow's tallies when it hears of its end, and all tallies when the cluster is formed anew. Its ledger still claims to go back as far as before. That is true only while no end is ever undone.

**Fix.** When a cluster goes on after it has lost history, the registry keeps the first ID that cannot have been given out before. No host's record covers a coflow with a lower ID.
Such a coflow fails under a strict seal of connections, unless the log already has the answers of all its hosts. Coflows of streams, and seals that accept broken connections, complete as before.

Agents could not tell which coflows had ended, short of remembering every end for as long as a backup may be kept.

**Cost.** `restore`, `recover`, and a lone member that finds its disk old, fail the unfinished coflows of connections that have strict seals, also those that lost nothing. Snapshots have one more number.

**Tests.** `TestARecoveryCompletesNoCoflowThatHadFailed` in `internal/agent/tunnel`, and `TestCoflowsFromBeforeALossOfHistoryAreRevived` in `internal/coordinator/registry`.
