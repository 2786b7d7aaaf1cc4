# ZO6: A listed rack kept its hosts

2027-01-10

**Found by.** A tester of the operator's tools, in 3 of 3 runs.

**How it showed.** A host was taken out of a rack's `hosts`. `apply` said that the cluster agreed, and the host stayed behind that uplink.

**Cause.** A host left a rack only under `--prune`.

**Fix.** A rack that gives `hosts` has exactly those. The export gives them for an empty rack too, which had the same gap.

**Test.** `TestAnExportLeadsBackFromAnyLaterState`, and `TestARackHasJustTheHostsThatItLists`.
