# A leader that did not know gave up after 10 s (C132)

2027-01-09

**Found by.** A second reader, who rejected our proof that this was a limit.

**How it showed.** A leader's disk hung while 400,000 bytes moved within a host. That host was paused, and the leader lost power. No other host ran. After 10 s the new leader showed 0 bytes.

**Cause.** Three guesses. With no witness, 10 s of silence passed for a host that had nothing to tell. At protocol 12 so it did after a known lag. And a host that the log listed as absent was never waited for, although a stalled log misses returns too.

**Fix.** Both bounds are gone. A leader that lags now also says if it has heard a host that its log takes for absent, and the next then waits for every host.

A wait with no bound would have spread. The leader could never call its counts current, so each later failover would have hidden every active coflow, weeks after a host had died.
So the log now names the hosts that are waited for, and the last coflow that they may know of. Later leaders wait only for those.

**Cost.** If most agents restart while no leader runs, and one host stays down, older active coflows are not shown until it is back or removed. The error names it.
The same goes for an outage that outlasts the leases, and takes half of the hosts for good. [The decision](../../decisions/a-new-leader-knows-or-waits.md) has the calls that wait, and what is left.

**Tests.** `TestANewLeaderThatHearsNoHostForLongShowsNoOldCount` in `test/disks`, which was marked. `TestOnlyTheCountsThatASilentHostMayHaveAreWaitedForInLaterTerms` and `TestALeaderWarnsOfAReturnThatTheLogHasMissed` in `coordinator`.

**A regression of this fix.** `TestPollingKeepsThePromises` kills a leader with both of the agents that run. No host was left to bear witness, so the next leader waited for ever, where it used to answer after 10 s.
Raft's heartbeats now carry the same word as the leases, and a new leader goes by the last that it has heard, if that is under 2 s old. The test is unchanged.

**A hole in this fix (VF3).** An independent tester had an absent host return while the leader's disk failed, and leave again. The warning ended 3 s later, and the next leader showed 1,000 of 401,000 bytes.
It now lasts until the log has that host's reports. `TestALeaderWarnsOfAReturnUntilItsLogHasCaughtUp` in `coordinator` shows it.

**A test that demanded the bug.** `TestASealOfFlowsAloneHidesNoConnection` cuts off all hosts, restarts a lone coordinator, and asked it about an active coflow. It now waits until its seal is committed, and checks that no coflow has ended.
We first let a seal's answer go after 10 s. That would have shown a short count again, and was dropped. A lone member could keep its last word in its machine's memory, and so be its own witness. That was not built.
