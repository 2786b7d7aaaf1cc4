# Inferred coflows' IDs do not fit a double (GA11)

2027-01-09

**Found by.** An independent tester.

**How it shows.** `list --json` prints a number above 2^62. A reader with doubles rounds it, and `explain` then finds nothing.

**Cause,** by reading. Those IDs share the range that hosts use for standing coflows.

**Still open;** no fix has been tried. The leader's IDs need a range of their own below 2^53.

**Test.** `TestAnInferredCoflowsIDFitsANumberInJSON` is expected to fail.
