# A cut-off host refuses tickets after another's removal (A88)

2027-01-09

**Found by.** The outside audit, in a wider form that [one rule for completion](../../decisions/one-rule-for-completion.md) has narrowed.

**How it shows.** A good ticket opens no connection on a host that hears no coordinator, if any host was removed meanwhile.

**Cause.** No seal asks a host that left before the registration. A ticket says only how many hosts are gone, so the agent cannot rule out its own.

**Fix.** None was built. A ticket that lists this host could vouch for it, but today one that is signed again still lists a removed entrance.

**Test.** `TestATicketOpensATunnelOnAHostThatHasMissedAnothersRemoval` in `internal/agent/tunnel` is expected to fail.

**Closed** by [No host proves that it had no connection](../../decisions/no-host-proves-that-it-had-no-connection.md).
