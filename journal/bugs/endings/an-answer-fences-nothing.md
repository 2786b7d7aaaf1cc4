# An entrance that has answered the seal still takes connections (VB7)

2027-01-09

**Found by.** An independent tester of the fixes of K61, D121 and C113.

**How it showed.** A listed entrance answered the seal, was cut off, and then uploaded. The coflow completed with that upload unread.

**Cause.** A host is sent a seal only if it has reported the coflow, but any report counts as its answer.

**Fix.** None yet. Each host that is asked must be sent the seal, and keep it, before its report counts.

**Cost.** None.

**Test.** `TestAnEntranceThatHasAnsweredTheSealTakesNoConnection` in `internal/agent/tunnel` is expected to fail.
