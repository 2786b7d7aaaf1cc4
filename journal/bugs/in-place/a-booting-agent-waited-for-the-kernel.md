# A booting agent waited for the kernel

2027-01-08

**Found by.** [The outside audit](../../measurements/auditing-the-new-endings.md), seed 810.

**How it showed.** After two hosts had rebooted, their agents refused every tunnel, pool and claim for 1.5 and 1.6 s. The cores were not short.

**Cause.** An agent loaded its BPF programs before it opened any socket. That takes 0.15 s on a quiet machine, and took over 0.7 s in at least 6 of 38 reboots in four runs.
What the kernel waited for is not known. Other tests were making and removing network namespaces, which takes a lock that attaching to an interface needs too.

**Fix.** With nothing pinned there is nothing to restore, so the programs load in the background. Streams and tunnels start at once. Claims and `/v1/hello` wait for the outcome, and are not refused.

**A second fix.** In seed 820 a load took 7.4 s, and another host's claims gave up after 3 s. A claim now waits until its link to the far agent is 10 s old, which is how long a tunnel waits.
To wait so long for every agent would hold up a pool's other claims behind a paused one.

**What is left.** A claim is [sent to a tunnel](a-long-load-failed-claims.md) if the load takes over 9 s. An agent still waits after an upgrade, since its first report must have the connections that it takes over. So does one with `unclaimed_ports`, whose connections would escape while it looked ready.

**Test.** `TestAnAgentServesWhileItsKernelProgramsLoad` in `test/e2e`, and `TestAClaimWaitsForAFarAgentThatIsLoadingItsPrograms` in `agent/inplace`.
