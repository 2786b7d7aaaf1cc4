# A new agent's first greeting blamed a leader that it had not asked

2027-01-09

Status: closed

**Found by.** Two tests of standing tickets, under the race detector on a crowded machine.

**How it showed.** The first `/v1/hello` with a token got `no_coordinator` after 3 s, while the leader was well. Both tests passed alone, so we first took it for a leader that lacked processor time.

**Cause.** The greeting reported on the agent's guard before it asked for the standing ticket. That waits until the agent has loaded the program that sees deaths, which it starts to do in the background. The wait counted against the 3 s that the leader has. With eight clusters on one core it took 3.3 to 4.5 s, and all eight greetings were refused.

**Fix.** The greeting asks the leader first. On the same core, 24 of 24 runs then passed.

**Tests,** in `internal/agent/tunnel`. `TestAnAgentRenewsAStandingTicketThatARemovedRuleHasVoided` and `TestAStandingTicketOutlastsAChangeOfAuthority`, both unchanged. They show it only on a crowded core, since no test can hold up the kernel's verifier.
