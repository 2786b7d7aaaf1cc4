# One tenant's acknowledgements could swamp the leader (X55)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** In making [the list of bounds](../../../docs/reference/bounds.md). A client can confirm flows that never ran, hundreds of thousands a second, and its agent reported up to 1.6 million a second.
The leader reads a few million in all, from one queue. So a tenant with programs on a few dozen hosts could delay everybody's counts and completions, and on hundreds their leases.
A test shows the agent's rate. We have not reproduced the rest, which takes more machines than we have.

**Fix.** Each lease gives a rate for each tenant's acknowledgements: a million a second, divided among all hosts. A host that has more says so, and is answered at once.
Such hosts divide another million. The rest wait in the agent's log, which was bounded already.

**Cost.** At 2,000 hosts, a tenant that finishes over 1,024 flows at once on one host waits a round trip to the leader for the rest. At first it got only 500 a second while another flooded every host, which [is mended](one-tenants-acknowledgements-slowed-the-others.md).
Leases and reports have one more field.

**Tests.** `TestAFloodOfAcknowledgementsKeepsToTheLeadersRate` in `internal/sched/host`, and `TestHostsWithManyAcknowledgementsShareTheLeadersRate` in `internal/sched/plan`.
