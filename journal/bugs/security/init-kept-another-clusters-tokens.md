# `init --from` kept another cluster's tokens

2027-01-09

**Found by.** An independent tester, by reading.

**How it showed.** A cluster that was made from an existing one's file had a new authority and new tokens, and accepted all the old tokens too. Operators start anew in that way after a leak.

**Cause.** `Init` added its tokens' hashes to those in the file.

**Fix.** It replaces them. Refusing such a file would have stopped a documented use for no gain. Whoever wants a token of their own adds its hash to the written file, before the first start.

**Test.** `TestANewClusterAcceptsNoTokenOfTheOneThatItCopies` in `config`.
