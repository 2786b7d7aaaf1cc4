# An expired ticket held up its client's other flows (A48)

2027-01-05

**Found by.** The outside audit.

**How it showed.** After an agent's restart in an outage, all flows of a client stood still for 3 s if one of its tickets had expired. The outside audit counted 338 such stalls in one run.

**Cause.** [A new agent waits for the leader's clock](a-fast-clock-expired-every-ticket.md) before it calls a ticket expired, and it read nothing else from that client meanwhile.

**Fix.** The agent sets the frames of that ticket's streams aside, and handles them in order when the wait is over. Only if a tenant has set aside over 16 MB does its whole client wait.

**Cost.** An uncontended lock, taken twice for each of a client's frames.

**Tests.** `TestAnExpiredTicketHoldsUpNoOtherFlow` in `test/clocks`, and `TestStreamsWithATicketThatSeemsExpiredWaitAlone` in `internal/agent`.
