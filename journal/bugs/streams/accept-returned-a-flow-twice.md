# Accept returned a flow twice, once with an error (S6, A8)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** After a broken link or a restart, a listener handed out a reader that failed with "was withdrawn, or went to another reader", and then the same flow again.

**Cause.** Each new `Open` was offered again, and the listener kept both offers. An agent also refused a reader that answered its predecessor's offer. Release 0.2.0 had mended the common cases, but not a restart in the middle of `Accept`, or one after an accepted flow was aborted.

**Fix.** A listener remembers the attempts that it has handed out. An agent treats an accepted reader like any other: it waits for its sender, or learns how the flow really ended. The offer names the sender, so that wait has an end.

**Cost.** About 50 bytes for each flow, while the listener lives.

**Tests.** `TestAListenerGetsEachFlowOnce` in `test/streams`, `TestAFlowThatAListenerHasAbortedIsNotAcceptedAgain` and `TestAnOfferOutlivesItsAgent` in `internal/agent`, and the audit's story `accept-across-a-restart`.
