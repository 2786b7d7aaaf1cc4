# A cluster got its disks back, and the agents ignored it (X20, X21)

2027-01-05

**How it showed.** An independent reader started all coordinators once without their data directories, as when volumes fail to mount, and then put the directories back. The cluster served, but no agent reported to it, so no coflow completed (X20).
Restarted agents followed it, until one ticket of the life in between made them forget its coflows and refuse its tickets (X21).

**Cause.** Both came with [lives](a-new-cluster-trusted-old-acknowledgements.md). The life in between took its epoch from the clock, and agents follow no leader of a lower one. They also took any ticket of a higher epoch for news.

**Fix.** The note `formed` holds the highest epoch that its member has been in. A leader whose registry is below that raises the epoch and takes IDs from the clock, as a restore does. A new formation starts above it too, whatever the clock says.
No ticket leads an agent back to an epoch that a leader's word has replaced.

**Cost.** Such a cluster has IDs of 15 digits. If the leader's note is lost, it takes a backup and a restore; the runbook says so.

**Tests.** `TestAClusterThatGetsItsDisksBackIsObeyedByTheAgents` and `TestNoTicketLeadsAnAgentOutOfItsLeadersLife` in `test/members`.
