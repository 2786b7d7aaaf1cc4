# A booted host refuses older tickets in an outage (VB14)

2027-01-09

**Found by.** The author of [VB13's fix](a-new-agent-had-no-fences.md), as its cost. A second reader had it listed as a bug.

**How it shows.** A listed entrance answers `no_coordinator` for an unsealed coflow, if it has booted or joined since the registration, or [has forgotten fences](later-seals-evicted-a-fence.md).

**Cause.** It cannot tell whether it has answered that coflow's seal.

**Fix.** None was built.

**Test.** `TestAnOlderTicketOpensATunnelAfterARebootInAnOutage` in `internal/agent/tunnel` is expected to fail.

**Closed** by [No host proves that it had no connection](../../decisions/no-host-proves-that-it-had-no-connection.md).
