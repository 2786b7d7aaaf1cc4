# ZO24: Pruning kept a department's cap

2027-01-10

**Found by.** A tester of the operator's tools, in 3 of 3 runs.

**How it showed.** A department's table was deleted, and its team's was kept. `apply --prune` left its cap of 20%.

**Cause.** Such a department was neither removed, since its team needs it, nor reset.

**Fix.** Under `--prune` it gets the default terms, as on a new cluster. It keeps its tokens, since it is not removed.

**Test.** `TestAWholeFileGivesTheSamePolicyOnAnyCluster`.
