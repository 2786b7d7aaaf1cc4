# One tenant's acknowledgements slowed the others' (X70)

2027-01-05

**Found by.** An independent reader.

**How it showed.** In a review of [their pacing](acknowledgements-could-swamp-the-leader.md), and then in tests of one host. While one tenant kept a backlog on all of 2,000 hosts, every tenant got 500 a second on each.
Another's 20,000 small flows between two hosts would then take 38 s to complete, and their count would lag as long.

**Cause.** A report said that its host had more, and not whose.

**Fix.** Reports name the tenants that have more, and a lease gives each of those its own rate.

**Cost.** A field of reports became a list, and leases have one more.

**Tests.** `TestAFloodOfAcknowledgementsAddsNoReportsAndHoldsUpNoOtherTenant` in `internal/sched/host`, and `TestHostsWithManyAcknowledgementsShareTheLeadersRate` in `internal/sched/plan`.
