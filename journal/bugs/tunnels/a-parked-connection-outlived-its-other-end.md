# A parked connection outlived its other end (S45, A150)

2027-01-06

**Found by.** A tester of the clients (S45), and an independent reader of a changed test (A150).

**How it showed.** The server of a parked connection got its reset 5 minutes late, if the entrance's agent had restarted, or had given the connection up during a cut (S45).
A client was not reset although its server had closed, if its `park` crossed that close or came before it. Its next `move` then failed a coflow (A150).

**Cause.** A parked connection has no flow, so only the message `Hangup` tells one end of the other's. That was said once, and was lost with its link. A dead agent said nothing.
An exit did not say it for a server's close, and did not look at a parked socket until the next move.

**Fix.**

- An agent says each `Hangup` again on every new link to that host, which it keeps dialling, until a link has outlived it by 10 s or the 5 minutes are over. An entrance now also says it for a connection that broke for want of a link.
- When a link shows that a host has a new agent, an exit resets what the earlier one had parked. A connection that still has a binding is reset when that is over, so its server can read its last bytes.
- An exit looks at each parked socket once a second, and tells the entrance when the server has closed. The owner gets `stale`.

None of this decides a coflow's fate: an end hangs up only after its bindings have been counted.

**Limits.** The 5 minutes remain for an entrance whose host never comes back, and while an agent owes over 32,768 such messages. A server that has written to a parked connection before its close is not noticed, since its client is to read those bytes after the next move.

**Cost.** One system call a second for each parked connection. No format has changed.

**Tests.** In `internal/agent/tunnel`: `TestAParkedConnectionsServerIsResetWhenItsEntranceRestarts`, `TestAParkedConnectionsServerIsResetAfterACut`, `TestAClientIsResetWhenItsParkCrossesItsServersClose` and `TestAParkedConnectionsClientIsResetWhenItsServerCloses`.
