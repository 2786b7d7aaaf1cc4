# One tenant's acknowledgements slowed the others' (X70, X71)

2027-01-05

**How it showed.** In a review of [their pacing](acknowledgements-could-swamp-the-leader.md), and then in tests of one host. While one tenant kept a backlog on all of 2,000 hosts, every tenant got 500 a second on each.
Another's 20,000 small flows between two hosts would then take 38 s to complete, and their count would lag as long (X70).
And a host with a backlog reported every 20 ms, with ten acknowledgements each time. That is 100,000 reports a second from 2,000 hosts, or twenty times the usual number (X71).

**Cause.** A report said that its host had more, and not whose. A report that the rate had cut short was followed as soon as one that was full.

**Fix.** Reports name the tenants that have more, and a lease gives each of those its own rate. What a rate holds back leaves with the cluster's usual reports of changes, or at once if a lease doubles the rate.

**Cost.** A field of reports became a list, and leases have one more. In a large cluster, what the rate has held back may wait 0.4 s longer.

**Tests.** `TestAFloodOfAcknowledgementsAddsNoReportsAndHoldsUpNoOtherTenant` in `internal/sched/host`, and `TestHostsWithManyAcknowledgementsShareTheLeadersRate` in `internal/sched/plan`.
