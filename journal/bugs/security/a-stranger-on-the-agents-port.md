# A stranger on the agent's port was sent tokens (U22)

2027-01-09

**Found by.** An independent reader of the documents, which admitted it.

**How it showed.** While an agent was down, another user could listen on port 7404. Each client then sent it a token or a ticket.

**Cause.** Clients took the port's number for the agent's identity.

**Fix.** Python, Dask, Go, the commands, Spark and Flink [ask the kernel whose the listener is](../../decisions/knowing-the-agent.md), for each connection.

**Cost.** Jobs need `SHUFFLEFAIR_AGENT_UID` if their agent is neither root nor their own user, and they cannot see its directory. Go and Python need `AF_NETLINK`.

**It stayed open** for programs that call the API themselves. Only the kernel could keep the port for a dead agent, by a number below 1024 or by a hook on all of the machine's sockets. The first moves a documented address. The second needs rights that an agent may lack, and does nothing before its first start. Neither was built. [A Unix socket and systemd](../../decisions/knowing-the-agent.md#programs-that-call-the-api-themselves) have since closed it.

**Test.** `TestNoClientSpeaksToAStrangerOnTheAgentsPort`, `TestAnAgentsPortIsDialledOnlyIfItsUserIsKnown`, and `AgentTest.sendsNothingToAStrangerOnTheAgentsPort` for the classes that both jars share.
