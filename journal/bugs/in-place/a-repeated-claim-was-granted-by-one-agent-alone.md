# A repeated claim was granted by one agent alone (T50)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed, and its cause.** A coflow in place completed, although bytes were lost and their writer saw no error. An agent died during a claim, and the program repeated it. The next agent said yes at once, though the server's agent did not hold the claim. Nobody judged what was then written.

**Fix.** A claim that was never answered is not restored. The note is saved before the answer.

**Cost.** See [the review that found it](more-losses-in-place.md).

**Test.** `TestARepeatedClaimWaitsForBothAgents`, in `internal/agent/inplace`.
