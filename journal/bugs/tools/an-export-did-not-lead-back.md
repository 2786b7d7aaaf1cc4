# ZO10: An export did not lead back

2027-01-10

**Found by.** A tester of the operator's tools, in 3 of 3 runs.

**How it showed.** After `export`, the operator switched to observe mode and changed limits. `apply --prune` of the export said that the cluster agreed with it, and the scheduler stayed off.

**Cause.** The export left out every value that was at its default, and what a file left out stayed.

**Fix.** The export has every value, and `--prune` gives what a file leaves out its default, which also serves older exports. See [The laws of a policy file](../../decisions/the-laws-of-a-policy-file.md).

**Test.** `TestAnExportLeadsBackFromAnyLaterState`.
