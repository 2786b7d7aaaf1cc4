# After a restart a flow was delivered twice (S2)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** One task read a flow by name, and another listened. The agent restarted, the first task was slow to return, and the listener read the same bytes to a clean end.

**Cause.** The new agent offered every flow that had no reader at that moment. If the sending agent restarted too, nobody knew that the flow had ever had one.

**Fix.** Each reader draws a number, as each writer does. `Resume` carries it to the sending agent, which writes it to the writer's socket before any payload leaves, or the end of an empty flow.
That takes no round trip, since the socket outlives the agent. Every later `Open` names that reader. Such a flow is offered to no listener, and any other reader is refused, whether it comes before the sender or after.
A listener is also told which flows others have asked for by name, and leaves those alone even if their senders come only after a restart.

The same rule covers a flow whose `Done` was lost and whose outcome the host has forgotten. An attempt that the agent's saved acknowledgements show as delivered now takes no second writer or reader.

**Cost.** One more message to each end of a flow, and one more round trip for an empty flow. `Open` and `Resume` grow by 12 bytes, and a client's frames by 8.

**Tests.** `TestAListenerIsNotGivenAFlowThatHasAReader` in `test/streams`. In `internal/agent`: `TestAnAttemptGoesToNoSecondReader`, `TestAListenerLeavesAFlowToTheReaderThatAskedForIt`, `TestNoByteLeavesBeforeTheWriterCanKnowOfItsReader` and `TestADeliveredAttemptTakesNoSecondWriterOrReader`.
