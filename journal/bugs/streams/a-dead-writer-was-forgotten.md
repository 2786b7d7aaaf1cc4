# A restart forgot a writer that had died (S25)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A writer's task died before it had met its reader, and its agent restarted before the reader had been told. The reader waited until its coflow ended. Within one host, one restart was enough.

**Cause.** Only the agent's memory and the dead client held the abort.

**Fix.** The agent saves that a writer gave up before its first byte, as it does [for a reader](a-dead-reader-was-forgotten.md), and the next agent sends the abort again.

**Cost.** A few bytes on disk for each such flow, appended in batches and never synced. It counts among the tenant's finished flows until its coflow ends.

**Tests.** `TestAReaderHearsOfAWriterThatItNeverMet` and `TestALateReaderHearsOfAWriterThatDiedBeforeARestart` in `test/streams`.
