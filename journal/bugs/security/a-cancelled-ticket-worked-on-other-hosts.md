# A cancelled coflow's ticket worked on hosts that had not heard of it (X13)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** Seconds or days after `cancel`, the ticket still moved a few MB through each host that had never had the coflow, or whose agent had restarted.

**Cause.** The leader tells a host of an ending only in answer to a report that names the coflow, and flows do not wait for that.

**Options.** Asking the leader about every new coflow would add a round trip to each small shuffle, and two messages for each of its hosts. Sending every cancellation to every host
would let one tenant load them all, and a restarted agent would need fourteen days of them.

**Fix.** Leases carry one number for each tenant: the highest ID among its coflows that were cancelled or have failed. A coflow above it starts at once, as before.
One at or below it that is new to a host opens no flow there until the leader has answered a report that names it. A new leader starts from one such number for all tenants.

A host that hears no leader goes on serving. Nothing waits at the floor, and nothing waits for over 0.5 s ([since cut to 0.2 s](../../decisions/homes.md#looking-for-the-stalls)). After an answer that took over 0.1 s, nothing waits until a lease has come promptly again.

**Cost.** A coflow that is older than a cancelled one of its tenant waits one round trip to the leader on each host that it reaches for the first time. Leases have two more fields, and reports one.

**Tests.** `TestACancelledCoflowsTicketMovesNothingOnOtherHosts` and `TestACancelledCoflowsTicketMovesNothingAfterRestarts` in `test/hostile`;
`TestAnOlderCoflowThanACancelledOneWaitsForTheLeadersWord` and `TestNoCoflowWaitsForALeaderThatIsGoneOrSlow` in `internal/sched/host`; `TestAFloodOfCancellationsAddsOneRowToALease` in `internal/sched/plan`.
