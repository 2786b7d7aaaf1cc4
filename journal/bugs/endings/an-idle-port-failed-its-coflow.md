# An idle port failed its coflow (A20)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** The outside audit.

**How it showed.** An agent was killed with a tunnel's port open that no program had used, and the coflow failed although nothing was lost.

**Cause.** The kernel accepts connections while the agent stands still, and the port's backlog died with the agent. Nobody could tell whether a program had written to it.

**Fix.** [The survivor](a-move-died-with-its-agent.md) holds a copy of the port, and notes whether it holds a connection. If not, the port is settled.

**Cost.** A port takes a second file, and a connection two messages to the survivor.

**Tests.** `TestAnAgentThatIsKilledWithAnUnusedPortFailsNoCoflow` in `internal/agent/tunnel`.
