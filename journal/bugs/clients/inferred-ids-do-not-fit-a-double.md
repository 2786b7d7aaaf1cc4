# Inferred coflows' IDs do not fit a double (GA11)

2027-01-09

**Found by.** An independent tester.

**How it shows.** `list --json` prints a number above 2^62. A reader with doubles rounds it, and `explain` then finds nothing.

**Cause.** The leader numbered the coflows that it lists from the range of the hosts' hashes of their sources.

**Fix.** Its IDs have a range of their own, just below 2^53. Hosts never see them and the log does not hold them, so no format has changed.

**Test.** `TestAnInferredCoflowsIDFitsANumberInJSON`.
