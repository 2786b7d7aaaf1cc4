# A long load of the programs failed claims (U17)

2027-01-09

**Found by.** The outside audit, in which [one load took 7.4 s](a-booting-agent-waited-for-the-kernel.md).

**How it showed.** Beyond 10 s, a claim failed because "the other host's agent does not answer". No connector falls back on that.

**Cause.** The far agent was running, and kept silent until its programs had loaded.

**Fix.** It refuses a new claim with `not_in_place` a second before that would time out. Connectors then take a tunnel.

**Test.** `TestAFarAgentThatLoadsForTooLongSendsAClaimToATunnel`.
