# A cut link failed whole fetches (QF3)

2027-01-09

**Found by.** An independent tester of [the rule for ends](../../decisions/an-end-needs-a-word-or-no-reader.md), which caused it.

**How it showed.** A link was cut for 12 s as a Go job returned. The block said that its servers had not closed, though they had.

**Cause.** A question with no answer counted as the answer "no".

**Fix.** Both blocks ask again, until the connection itself breaks. A server that closes more than 7 s after its last read still needs `CloseWrite`.

**Test.** `TestAPauseOfTheFarAgentFailsNoFetchesWhoseServersHaveClosed`.
