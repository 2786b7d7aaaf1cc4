# ZO12: Apply ended hosts' own modes unsaid

2027-01-10

**Found by.** A tester of the operator's tools, in 3 of 3 runs.

**How it showed.** A file said `mode = "enforce"` to a cluster that enforced. A host that had been set to observe began to enforce, and no line said so.

**Cause.** An unset mode passed for another than `enforce`, and the hosts' modes were cleared after the lines had been made.

**Fix.** The hosts are changed in the same function that makes the lines, only if the mode in force changes, and each gets a line.

**Test.** `TestTheLinesAreJustWhatAFileChanges`.
