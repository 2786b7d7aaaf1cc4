# Later seals evicted a fence (VF6)

2027-01-09

**Found by.** An independent tester of [VB13's fix](a-new-agent-had-no-fences.md).

**How it showed.** After 100,000 more seals, of any tenant, a cut-off host took a connection for a coflow whose seal it had answered. The coflow completed without it.

**Cause.** A forgotten fence passed for none. We had seen that, and left it, for fear of what asking would cost long jobs.

**Fix.** A host asks the leader about every coflow up to the highest that it has forgotten, unless it has been using that coflow since before.

**Cost.** On such a host, an old coflow's first connection needs a leader, also after the agent's restart.

**Test.** `TestAFenceThatHasMadeWayIsLeftToTheLeader` in `internal/agent/entrances`.
