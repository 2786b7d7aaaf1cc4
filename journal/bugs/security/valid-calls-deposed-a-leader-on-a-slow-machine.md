# Valid calls deposed a leader on a slow machine (X93, X100, U29)

2027-01-09

**Found by.** CI.

**How it showed.** `TestATenantsValidCallsOverHTTP2DeposeNoLeader` failed there. Its twin failed one run in four on a machine with stolen time, also in release 0.3.0.

**Cause.** [Turns](a-tenants-calls-deposed-a-leader.md) bounded only the reading of calls, and left three ways to keep Raft waiting.

- A connection's first call took no turn, so a thousand began at once.
- One confirmation of the leadership released all the calls that had waited for it, and each signed a ticket.
- A turn yielded and never slept. A thread that always has work does not look at the network, so a follower's answer waited behind the tenant's readable sockets.

**Fix.** First calls and confirmed calls take turns. A used turn [sleeps until the process has caught up](../../decisions/calls-wait-for-the-process.md), whoever has caused the backlog.

**Tests.** Those two, unchanged, in `test/hostile`. `TestAUsedTurnWaitsForABusyProcessButNotForEver` and `TestACallThatEndsItsTurnHoldsUpOnlyItsOwnConnection` in `internal/net/rpc`.
