# VB9: A busy agent's stop leaked its slots

2027-01-09

**Found by.** An independent tester.

**How it showed.** After eight orderly restarts of an agent that was registering coflows, its tenant had 63 of its 100 places.

**Cause.** A stop removed the record of every quota, but released only those with no ticket on its way. A crash likewise forgot a quota that was retired and not yet released.

**Fix.** Each quota has a record until its release is committed, and the next agent releases what is left. A stop first waits up to 0.25 s for the tickets and quotas that are on their way.
A crash between a quota's commit and its answer still leaves it to the fence, as in C150.

**Tests.** `TestAnAgentThatStopsWhileItRegistersLeavesItsTenantAllItsRoom` in `homes`.
