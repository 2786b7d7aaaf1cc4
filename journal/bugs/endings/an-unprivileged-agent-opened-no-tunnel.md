# An agent with no capability opened no tunnel (T46)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader ran the tests as an ordinary user on Linux 7.3. Every tunnel and pooled connection was refused as `agent_full`, with "operation not permitted". The systemd unit and the Kubernetes manifests give the agent no capability either.

**Cause.** [The fix of T6](../tunnels/a-quick-writer-was-refused.md) puts a filter on each port. That kernel refuses one on a TCP socket to an unprivileged process, and the fix had been run only as root.

**Fix.** Such an agent does without the filter.

**Cost.** It cannot carry a program that closes before its user is checked, and fails the coflow instead. That is T47 in the README. Nor can it stop new connections while it empties a closing port, so one that comes in the last microseconds is reset and not counted.

**Tests.** `TestAnAgentNeedsNoCapabilityForTunnelsAndPools` in `internal/agent/tunnel`.
