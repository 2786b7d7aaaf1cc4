# A running flow resumed behind a million confirmations (C90)

2027-01-06

**Found by.** A tester of [C69's fix](a-restart-counted-finished-flows-twice.md).

**How it showed.** A client had received 800,000 flows of active coflows when its agent restarted. On crowded cores a running flow failed, because its reader "did not come back within 5s".

**Cause.** The client repeated all its confirmations before it introduced its running flows.

**Fix.** Writers, and readers that have met their writers, now go first. Other readers still follow the confirmations, so that the second reader of a confirmed flow is refused. This mends only the failure. The flow still stands still, since the agent reads its whole file before it serves, and what the flow says next queues behind the confirmations. Sending those in batches was not tried. New readers and listeners would have to be held back meanwhile, and the file would remain.

**Cost.** None.

**Test.** `TestARunningFlowResumesAheadOfOldConfirmations` in `internal/net/stream`. `TestARunningFlowMovesWhileOldConfirmationsAreRepeated` shows what is left.

**Later.** Running flows now move, and that test passes.

- The client repeats 512 confirmations each millisecond. Waiting only for room in the socket was not enough: up to 18,592 were then ahead of the flow's message.
- Restoring a million acknowledgements took the agent 2.44 s of processor time, and takes 0.22 s (`BenchmarkRestoreAMillionAcks`, one profile of each, real).
  A table by flow replaces the map that found the repeated ones, and deliveries that later ones would displace are no longer remembered first.

That process's new readers and its listeners still waited for the last confirmation.

**The rest.** Only one confirmation concerns a new stream: that of its own flow. The client now indexes its confirmations, and sends that one out of turn, ahead of the reader or in answer to an offer. So no stream is held back, and C90 is closed.
The index costs a map's entry for each confirmed flow. The test is `TestNewStreamsWaitOnlyForTheConfirmationsOfTheirOwnFlows`.
