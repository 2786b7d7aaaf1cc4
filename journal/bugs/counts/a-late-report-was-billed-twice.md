# ZC1: A late report was billed twice

2027-01-10

**Found by** a tester of the core.

**How it showed.** An agent restarted during a cut of under 2 s. TCP delivered the old agent's last report after the new one's first, and `usage` had 5 MB for 4 MB.

**Cause.** The leader compared a batch only with the host's last one, and only if both were of one agent. The log added whatever the leader gave it.

**Fix.** Hosts report [rising totals](../../decisions/hosts-report-rising-totals.md), and the registry itself keeps the highest. A statement that does not have or name the host's last account changes nothing.

**Test.** `TestEveryStoryBillsEachByteOnceOrNamesAGap` in `sched/host/usage`, whose statements may come again at any time. `TestTheLedgerHasEachDeliveredByteOnceWhateverFails` now ends by repeating them all in random order.

**Cost.** See the decision.
