# ZO21: A restore took an empty cluster's past for its own

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** Coordinators lost their disks, started once, and were restored. The lost week was empty, with no gap.

**Cause.** A new cluster stored a span that covered all the past, and the history's directory outlasts a restore.

**Fix.** The first span begins with the cluster's life. That there was nothing before is taken from the log at each search, and only if the cluster has never lost or restored its disks.

**Test.** `TestARestoreAfterAnEmptyStartNamesThePastAsAGap`.

**Cost.** For a week after a restore, the time before the cluster was first formed is named as a gap too.
