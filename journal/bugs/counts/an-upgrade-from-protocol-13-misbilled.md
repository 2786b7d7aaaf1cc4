# ZO18, ZO19: An upgrade from protocol 13 billed twice, or lost bytes unseen

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** An upload ran through the upgrade to 0.4.0. `usage` had 56.3 MB for 45.3 MB. With a claimed connection it had 19.0 MB of 34.8 MB, and passed for exact.

**Cause.** Under protocol 13 the receiver billed a connection, and since then its opener does, so a mixed pair did both. And a new agent noted a loss only if the log had a batch of its host, which protocol 13 did not always send.

**Fix.** The entry that raises the protocol begins a chain for each host that has ever had an agent. From protocol 14 it goes on from the last batch, and takes each of the agent's saved batches once. From 13 or earlier it takes none, since nothing tells which bytes the opener has billed too, and the day is a gap.

**Test.** `TestAnUpgradeTakesEachBatchOfProtocol14Once` and `TestAnUpgradeFromProtocol13BillsNothingTwiceAndNamesItsGap` in `sched/host/usage`.

**Cost.** An upgrade that skips 0.4.0 still lacks the unregistered bytes that its old agents had yet to tell, and says so. A ledger that 0.4.0 has already misbilled stays as it is.
