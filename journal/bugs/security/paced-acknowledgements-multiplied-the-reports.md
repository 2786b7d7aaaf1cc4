# Paced acknowledgements multiplied the reports (X71)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A host with a backlog of acknowledgements reported every 20 ms, with ten each time. That is 100,000 reports a second from 2,000 hosts, or twenty times the usual number.

**Cause.** A report that [the rate](acknowledgements-could-swamp-the-leader.md) had cut short was followed as soon as one that was full.

**Fix.** What a rate holds back leaves with the cluster's usual reports of changes, or at once if a lease doubles the rate.

**Cost.** In a large cluster, what the rate has held back may wait 0.4 s longer.

**Tests.** `TestAFloodOfAcknowledgementsAddsNoReportsAndHoldsUpNoOtherTenant` in `internal/sched/host`.
