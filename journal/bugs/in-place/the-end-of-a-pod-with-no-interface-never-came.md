# DA4: The end of a pod with no interface never came

2027-01-09

**Found by.** An independent tester of connections in place.

**How it showed.** A pod lost its interface, closed with all its bytes read, and went. Its server waited for the end, and the coflow was abandoned.

**Cause.** The FIN had no way to leave, and the coflow waits for the server's close.

**Fix.** The pod's agent says in a new header that its program ended the stream. Once every byte is read, the other agent gives its socket that FIN. A reset would have ended the wait too, but would have failed a whole upload.

**Cost.** None.

**Tests.** `TestAPodThatOwesAnAcknowledgementLeavesNoCoflowWaiting` in `internal/agent/inplace`.
