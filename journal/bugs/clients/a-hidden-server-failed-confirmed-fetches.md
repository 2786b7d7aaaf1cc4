# A hidden server failed confirmed fetches (QF8)

2027-01-09

**Found by.** An independent tester of [the rule for ends](../../decisions/an-end-needs-a-word-or-no-reader.md), which caused it.

**How it showed.** A Go job read two answers to their ends from a server in a container, and called `ConfirmReceived`. Its block failed.

**Cause.** The far agent could not see that server close.

**Fix.** With that word, a connection that was read to its end is reset, and the block succeeds.

**Test.** `TestConfirmReceivedExcusesAFetchThatWasReadToItsEnd`.
