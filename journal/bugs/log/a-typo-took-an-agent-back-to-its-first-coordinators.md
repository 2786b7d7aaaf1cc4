# A typo took a running agent back to its first coordinators (OC3)

2027-01-09

**Found by** an independent tester.

**How it showed.** All members had been replaced. A host's file was then saved with a misspelt key, and its jobs could not register. Nothing named the typo.

**Cause.** An unusable file gave the list of the agent's start, and the watcher took that for a change.

**Fix.** The last usable list stays in force, and the agent warns once. It tries an unusable file every second, since a change of its mode or owner leaves its size and time alone.

**Test.** `TestAnUnusableFileLeavesTheLastCoordinatorsInForce`.
