# A ticket led an agent into a past life (X21)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A cluster [got its disks back](a-cluster-got-its-disks-back-and-was-ignored.md) after a short life without them. Restarted agents followed it, until one ticket of the life in between made them forget its coflows and refuse its tickets.

**Cause.** Agents took any ticket of a higher epoch for news.

**Fix.** No ticket leads an agent back to an epoch that a leader's word has replaced.

**Cost.** None.

**Tests.** `TestNoTicketLeadsAnAgentOutOfItsLeadersLife` in `test/members`.
