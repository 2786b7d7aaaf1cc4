# ZO14: Diff passed a file that apply refused

2027-01-10

**Found by.** A tester of the operator's tools, in 3 of 3 runs.

**How it showed.** A tenant to be pruned had an active coflow. `diff` exited 0, and `apply` exited 1 without naming the tenant.

**Cause.** Only the commit made that check.

**Fix.** The function that serves both makes it too, and names the tenant. The commit still checks, for a coflow that is registered in between.

**Test.** `TestTheLinesAreJustWhatAFileChanges`.
