# A restart forgot a reader that had died (S24)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A reader's task died before the writer had come, and its agent then restarted. The writer waited until its coflow ended.

**Cause.** Only the client [repeated an abort](a-restart-forgot-that-a-flow-was-doomed.md) to a new agent, and the client was gone.

**Fix.** The agent saves among [its acknowledgements](../counts/a-kill-lost-a-flows-success.md) that a reader gave up before its first byte. The leader is not told.

**Cost.** A few bytes on disk for each such flow, which counts among the tenant's finished flows until its coflow ends.

**Tests.** `TestAWriterHearsThatItsReaderDiedBeforeARestart` in `test/streams`, and `TestOnlyTheNextAgentHearsThatAReaderHasLeft` in `internal/sched/host`.
