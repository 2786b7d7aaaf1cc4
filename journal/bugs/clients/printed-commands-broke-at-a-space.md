# OG6: The commands that `dev` prints broke at a space

2027-01-09

**Found by** an independent tester.

**How it showed.** With `--dir '/tmp/my work/c'`, the pasted `export` failed.

**Cause.** Paths were printed as they are, also by `join`.

**Fix.** Both quote a path that needs it.

**Test.** `TestDevQuotesThePathsInItsCommands`.
