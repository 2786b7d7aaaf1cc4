# ZO11: An empty file with a byte order mark pruned every tenant

2027-01-10

**Found by.** A tester of the operator's tools, in 3 of 3 runs.

**How it showed.** `apply --prune` of a file that had only the mark, or only comments, removed all tenants with their tokens.

**Cause.** The command tested for emptiness before it removed the mark, and the API did not test at all.

**Fix.** The command reads the file through package `textfile`, as the configuration does. The leader refuses to prune by a file that has no key or table.

**Test.** `TestAByteOrderMarkIsNoPartOfAPolicy` and `TestAFileThatSaysNothingPrunesNothing`.
