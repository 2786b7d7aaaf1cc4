# A FIN before a reset passed for a byte (T223)

2027-01-06

**Found by.** A tester of [T202's fix](a-reset-met-the-next-request.md).

**How it showed.** After its server's close, a pooled client ended its stream and reset it. Its coflow failed, because it was said to have written more.

**Cause.** The kernel counts a FIN as a byte, and after a reset nothing shows that there was one.

**Fix.** For a socket that has been reset, the agent looks for unread bytes instead.

**Cost.** None.

**Test.** `TestAClientThatEndsAndResetsAfterItsServersCloseHasWrittenNoMore` in `internal/agent/tunnel`.

**Found with it.** The same tester found that a sound coflow also fails if the entrance's agent is stopped or killed during T202's grace. That is T227, which [has been mended for a stop](a-stop-came-before-a-last-look.md).
