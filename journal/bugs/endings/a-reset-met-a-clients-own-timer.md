# A reset met a client's own timer (T226)

2027-01-06

**Found by.** A tester of [T202's fix](a-reset-met-the-next-request.md).

**How it showed.** A client that waited just 200 ms between an answer and its next request lost that write in 1 of 438 complete coflows, although its owner's `park` told of it.

**Cause.** The agent's reset came after a fixed 200 ms, and no later order counted.

**Fix.** It comes at random between 200 and 400 ms, and the binding then waits 200 ms more for its owner's order. K100 remains for an owner that gives no offset in that time.

**Cost.** A coflow whose server has closed, and whose client is never parked, completes up to 0.6 s later than before K93.

**Test.** `TestAParkJustAfterTheResetStillTellsOfALostWrite` in `internal/agent/tunnel`.
