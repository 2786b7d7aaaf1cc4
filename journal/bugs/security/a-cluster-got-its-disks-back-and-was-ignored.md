# A cluster got its disks back, and the agents ignored it (X20)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader started all coordinators once without their data directories, as when volumes fail to mount, and then put the directories back. The cluster served, but no agent reported to it, so no coflow completed.

**Cause.** It came with [lives](a-new-cluster-trusted-old-acknowledgements.md). The life in between took its epoch from the clock, and agents follow no leader of a lower one.

**Fix.** The note `formed` holds the highest epoch that its member has been in. A leader whose registry is below that raises the epoch and takes IDs from the clock, as a restore does. A new formation starts above it too, whatever the clock says.

**Cost.** Such a cluster has IDs of 15 digits. If the leader's note is lost, it takes a backup and a restore; the runbook says so.

**Tests.** `TestAClusterThatGetsItsDisksBackIsObeyedByTheAgents` in `test/members`.
