# A coflow waited for a vanished pod's ACK (T344)

2027-01-08

**Found by.** [A reader of Services](../../measurements/a-reader-of-services-and-uplinks.md).

**How it showed.** A pod went before it had acknowledged its peer's FIN. Every byte had been read, but the coflow stayed active until TCP gave up, or failed as abandoned. A real loss was reported just as late.

**Cause.** A sender told the other host its flow's size only once TCP had the last ACK. Without the size, that host could not judge what its program had read.

**Fix.** If all is sent and that ACK is 200 ms overdue, the sender tells the size, with the message of a release. The receiver ends the flow once its program has read so far, or its socket is gone.
A release closes the claim on the server's host, which would cut off the answer to a half-closed client. So such a client's agent waits until the server's flow has ended. A connection that ends in time sends no more messages than before.

**A wrong guess.** We took a FIN on the wire for the sign that a program has closed. If the ACK of its last *bytes* is lost too, TCP's window shrinks to one segment, and the FIN never leaves.
Two of the eight cases still hung. The kernel now notes the shutdown itself, and wakes nobody for it.

**Not built.** Ending the flow after a time-out would turn a cut into a loss. Having the pod's agent reset the peer would need news from a host that may have no flow left to carry it.

**Test.** `TestAPodThatOwesAnAcknowledgementLeavesNoCoflowWaiting` in `agent/inplace`. Without the fix all eight cases were still active after 30 s (emulated).
