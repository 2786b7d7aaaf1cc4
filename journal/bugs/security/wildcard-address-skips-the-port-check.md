# A wildcard address skips the check of the agent's port (GB9)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it shows.** With SHUFFLEFAIR_TUNNEL_API=0.0.0.0:7404, which works with a live agent, Python sends its token to a stranger on the port. Minor.

**Control,** which passes: 127.0.0.1.

**Cause,** by reading. 0.0.0.0 reaches loopback, but is not is_loopback. Go and Java read the same, and were not run.

**Still open.** No fix has been tried, and it has no test yet.
