# An agent's restart lost the usage of unclaimed traffic (U12, in part)

2027-01-09

**Found by.** [An independent reader](a-failover-lost-unclaimed-usage.md).

**How it showed.** 2 MB moved in an outage, and their receiver's agent was killed. `usage` had none of them. Any restart lost the last few seconds.

**Cause.** Batches that the log lacked were only in the agent's memory.

**Fix.** The agent appends them to its file `acks` four times a second, and when it stops. Its successor sends them under their old names, before any of its own.
A lease now names the host's last batch in the log, whichever agent counted it. If the disk knows nothing of that agent, it is an old one, and its batches are dropped, since they may have been counted.

**Cost.** A host with such traffic appends and syncs four small records a second. A lease is about 10 bytes longer.

**What is left.** A kill loses the last quarter of a second. Nobody counts what moves while the receiver's agent is down: the kernel would have to keep a sum for each user, since it forgets a connection that ends meanwhile. That was not built.
A Service with one port listed still runs free.

**Tests.** `TestUsageSurvivesAKilledAgent` in `agent/inplace`, and `TestUnregisteredBytesAreCountedOnceThroughRestartsOfTheirAgent` in `coordinator`. `TestUsageHasWhatMovedWhileAnAgentWasDown` is expected to fail.
