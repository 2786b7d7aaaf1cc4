# A reader failed a flow that was acknowledged (S60)

2027-01-06

**Found by.** A tester of [T220's fix](a-reader-saw-the-end-before-its-agent-had-saved-it.md).

**How it showed.** A Go job cancelled its context, or closed its client, once its writer's `Close` had succeeded. The reader's `io.Copy` then failed in 499 of 1,200 flows. So it did when its deadline passed while its agent was paused. The coflow completed, so a task that dropped its output for that error lost it.

**Cause.** The last read returned whatever ended its wait for the agent's answer. But a confirmation cannot be taken back, and the agent tells the writer and the leader before the reader has its answer.

**Fix.** The last read still waits for the answer. Once it has confirmed the flow, it returns `io.EOF` however that wait ends. That includes a refusal: a new agent may refuse the ticket of a flow that the last one had acknowledged.

**Cost.** In those cases a reader sees `io.EOF` although its writer may fail, so a part of T220 is open again. That is the side on which a flow may err. `Confirm` still fails without an agent's word, and its documentation now says to keep the bytes even then, as `recv` does.

**Test.** `TestAReaderNeverFailsAFlowThatMayBeAcknowledged` in `internal/net/stream`. It replaces `TestAReaderWhoseConfirmationIsNeverAnsweredSeesNoEnd`, which demanded the bug.
