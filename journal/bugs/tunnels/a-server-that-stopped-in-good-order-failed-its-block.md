# A server that stopped in good order failed its block (QG4, open)

2027-01-09

**Found by.** An independent tester of the mend of QF1, which caused it.

**How it shows.** A server with one thread finishes its answer at SIGTERM, closes, and exits with 143. Its client's block fails, although the answer was whole.

**Cause.** A close that is followed at once by an exit with an error counts as a death, and this looks the same.

**Why it stays.** The bug that the rule mends is a false `complete`, which is worse.

**Test.** `TestAServerThatFailsAfterAWholeAnswerFailsNoBlock` is expected to fail.
