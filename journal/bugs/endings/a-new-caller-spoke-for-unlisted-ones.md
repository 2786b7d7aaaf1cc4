# A new caller spoke for an older coflow's unlisted callers

2027-01-10

**Found by** [a second reader](../../measurements/a-second-reading-of-endings-and-counts.md), by reading. A test then showed it.

**Cause.** Logs up to protocol 13 list no caller for a coflow with no entrance. After the upgrade, the first caller to register or seal it with a number was taken for the only one, so its word completed the coflow. Once it had registered, the coflow also passed for one of streams, which needs no word at all.

**Fix.** One entry stands for the unlisted callers, and is added before any other. Only a seal with no number speaks for it. Refusing the new caller would have been shorter, but would have stopped jobs of streams that run across the upgrade.

**Test.** `TestANewCallerDoesNotSpeakForAnOlderCoflowsUnlistedOnes` in `internal/coordinator/registry`.
