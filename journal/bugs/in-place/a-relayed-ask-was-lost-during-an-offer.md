# A relayed ask was lost while its flow was on offer

2027-01-10

**Found by.** A loop of the quick tests on crowded cores.

**How it showed.** `TestALabelIsRelayedWhereSignalsAreDropped` got 3,072 of an answer's 20,000 bytes, and then nothing for two minutes. No node logged anything.
A loop of its steps stalled six times in 2,576 rounds, always at that byte. The test has ten rounds.

**Trace.** Both agents dumped their lanes after five still seconds. The sender had used its standing grant, had relayed an ask for 23,072 bytes, and had no news to repeat. The receiver's kernel had never heard that ask, and wanted nothing.

**Cause.** An agent that is late checks an offer's ticket outside its lock. Until then the flow has no lane, so the signal in a message is dropped. A `Resume` makes a sender tell all again, but a brief lane had none.
Where signals pass, the kernels ask for themselves, so it takes a path that drops them, a pool's claim and a busy agent. The connection then hung for good.

**Fix.** A receiver that has missed a message during the offer sends a `Resume` after all. That came with [the first claim between two hosts](../../decisions/the-first-claim-between-two-hosts.md), whose author had found the gap independently.
The same loop then ran 5,577 rounds with no stall.

**Test.** `TestABriefLaneRepeatsWhatItsReceiverHasMissed` in `internal/sched/host`.

**Cost.** One message, only for such a flow.
