# The kernel intercepted connections by their port alone (T13)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** If `unclaimed_ports` covered the agents' own port, a tunnel moved 100 kB in 10 s.

**Cause.** The kernel knew only the listed ports, and left all other decisions to the agent.

**Fix.** The agent gives it the hosts' addresses, and the ports on which agents and coordinators listen. Refusing such a configuration would not have been enough, since a host's file need not list the others.

**Cost.** One more pinned map.

**Test,** in `internal/agent/inplace`. `TestListingTheAgentsOwnPortStopsNoStream`.
