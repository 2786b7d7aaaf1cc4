# A leader vouched for counts that still waited on their hosts (N111)

2027-01-09

**Found by.** Reading, while we looked for what [a wide tenant's late counts](one-tenants-coflows-make-all-counts-late.md) break.

**How it showed.** With 800 coflows on each of 2,000 hosts, a tenant's counts are 1.6 s late (simulated, with two hosts under such leases). The leader still told its hosts that the log's counts were current.
So the next would not have waited for a host that died with it, and would have shown a count that lacked those seconds.

**Cause.** The leader took every byte to be reported within a heartbeat, even if the report said that it had left some out.

**Fix.** It now dates the counts by each host's last report that left out nothing. Beyond a second it warns of a lag, and [the next leader waits](../../decisions/a-new-leader-knows-or-waits.md).

**Cost.** The warning names no tenant. If a host dies with the leader while one tenant is beyond its rate, all tenants' older coflows wait for that host.

**What is left.** Such a tenant's counts are still late while its coflows run, and say that they are lower bounds. A higher rate was tried, and expired leases.
A new leader waits only 10 s for the watermarks that a first report has left out, or more if it has lowered the rates.

**Tests,** in `sched/host`. `TestALeaderKnowsHowLateTheCountsOfATenantBeyondItsBoundAre`. `TestATenantBeyondItsBoundHasCurrentCounts` is still expected to fail.

A bound on widening was [a built attempt](../../decisions/six-attempts-at-counts-and-numbers.md), which failed flows.
