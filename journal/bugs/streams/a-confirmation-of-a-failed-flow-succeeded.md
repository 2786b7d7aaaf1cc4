# A confirmation of a failed flow succeeded (N121)

2027-01-06

**Found by.** A tester of [C68's fix](a-repeated-confirmation-was-answered-unsaved.md).

**How it showed.** A reader called `Confirm` while its agent restarted, and the flow failed at the new agent before it had come back. `Confirm` returned nil, and the coflow never completed.

**Cause.** The agent acknowledged no flow that it knew to have failed, but answered with success all the same.

**Fix.** It answers with the flow's error, unless an earlier agent had acknowledged the flow.

**Cost.** None.

**Test.** `TestAConfirmationFailsIfItsFlowHasFailedAtTheNewAgent` in `internal/sched/host`.
