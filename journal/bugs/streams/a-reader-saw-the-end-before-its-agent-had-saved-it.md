# A reader saw the end before its agent had saved it (T220)

2027-01-06

**Found by.** A tester of [N122's fix](a-reader-exited-while-its-agent-restarted.md).

**How it showed.** Go tasks read to `io.EOF` and exited just as their agent stopped. Of 180, 11 had writers that failed, and coflows that stayed active. A paused task also saw `io.EOF` after its flow had failed at the next agent.

**Cause.** `io.EOF` waited only until the agent's socket had the confirmation. A task that has exited cannot repeat it.

**Fix.** The last read does what `Confirm` does: it waits for the agent's answer, which follows the append to its file. None of 180 such tasks now leaves its coflow active. At first that read also failed if the agent refused or stayed away, or the context ended or the client was closed. That caused [S60](a-reader-failed-a-flow-that-was-acknowledged.md) and was undone, so T220 stays open for those cases.

**Cost.** The last read of each flow waits for a round trip to the agent and for that append, or for up to a second on a sick disk. It also waits for an agent that is paused.

**Test.** `TestAReaderSeesTheEndOnlyOnceItsAgentHasTakenTheConfirmation` in `internal/net/stream`. The scripted agents of four older tests there now answer the confirmation.
