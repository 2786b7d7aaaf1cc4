# A wildcard address skips the check of the agent's port (GB9)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it showed.** With SHUFFLEFAIR_TUNNEL_API=0.0.0.0:7404, which works with a live agent, Python sends its token to a stranger on the port. Minor.

**Control,** which passes: 127.0.0.1.

**Cause.** All three clients let an address pass that they could not check, and `0.0.0.0` leads to loopback without being on it.

**Fix.** A wildcard is checked as loopback. What cannot be checked is refused, unless `SHUFFLEFAIR_AGENT_UID` is `any`. That also closes U22 for macOS and for proxies. Nothing was run on macOS.

**Cost.** Jobs on macOS, and those behind a proxy at another address, need that setting.

**Tests.** `TestAnAgentsPortIsDialledOnlyIfItsUserIsKnown`, `TestAPortThatCannotBeCheckedIsRefusedByDefault`, `TestNoClientSpeaksToAStrangerOnTheAgentsPort` and Spark's `AgentTest`.
