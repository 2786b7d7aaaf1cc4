# A refused connection failed a sound coflow when its host was removed (T141)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader of [T135's fix](a-removed-hosts-connection-passed-for-unused.md) had one pooled connection refused and another end well, and then removed both hosts. The coflow failed, although the leader had heard of both ends.

**Cause.** A connection that had ended without beginning looked like one that might yet begin. Only the exits' word could make up for that.

**Fix.** Its tally counts such a connection as begun and over, as it does a port that nobody has used.

**Cost.** None.

**Tests.** `TestRemovingHostsWhoseConnectionsAreOverFailsNothing` in `internal/agent/tunnel`.
