# A retired authority left no standing ticket (S44)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** The authority was replaced, and later all coordinators were down. `/v1/hello` answered `no_coordinator` on a host where that token had been used before.

**Cause.** The agent renewed a standing ticket only at a greeting, and `certs retire` voided the one that it had.

**Fix.** The agent keeps each ticket's token in memory, and asks again as soon as its own certificate comes from another authority than the ticket. That is a step before `retire`. A ticket that a job has kept is still void after `retire`, as it must be, since the old authority may have leaked. The job asks `/v1/hello` again, which now works during an outage too.

**Cost.** Whoever can read an agent's memory finds the tokens that have greeted it since its start, and not only those that pass from then on. A new call, by which the leader exchanged tickets, would avoid that, but would let a ticket stand in for a token. A change of authority brings one call for each kept ticket.

**Test.** `TestAStandingTicketOutlastsAChangeOfAuthority` in `internal/agent/tunnel`. It now also waits for the agent to say that it has renewed, and checks who signed the ticket. Before, it passed by luck if the agent was slow to read its files.
