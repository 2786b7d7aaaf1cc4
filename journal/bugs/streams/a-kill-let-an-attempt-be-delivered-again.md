# A kill let a delivered attempt be delivered again (S12)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A job ran both tasks of a delivered flow again and forgot to raise the attempt. If the first reader had exited and its agent had been killed, the second pair was not refused.

**Cause.** An agent refuses what its saved acknowledgements show as delivered, but it saved them only when it stopped or had no leader.

**Fix.** None of its own: agents now [append each acknowledgement at once](../counts/a-kill-lost-a-flows-success.md).
The refusal guards against a job's mistake, and rests on the receiving host's memory. A host that loses its disk, or is killed between a confirmation and the append, still takes the second pair.

**Cost.** None.

**Tests.** `TestADeliveredAttemptIsNotDeliveredAgain` in `test/streams`.
