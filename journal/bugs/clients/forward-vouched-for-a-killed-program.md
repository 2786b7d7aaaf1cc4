# `forward` vouched for a killed program (QH7)

2027-01-09

**Found by.** An independent tester.

**How it showed.** The agents lacked `CAP_PERFMON`, and a client or a server was killed half way. The coflow was `complete`. 0.3.0 has that too.

**Cause.** Such an agent [doubts every end](../tunnels/a-blind-agent-vouched-for-an-end.md). But `forward` sealed with `received` once all connections had finished, which overrides a doubt.

**Fix.** It gives no word if an event says that either agent is blind. The client's agent now says so too, and `doctor` warns of the missing capability.

**Cost.** Under such agents, its sound coflows are unverified, as the manual already said.

**Test.** `TestAForwardVouchesForNoEndThatMayBeADeath`.
