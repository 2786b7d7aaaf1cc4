# A new agent took connections after its host's answer (VB13)

2027-01-09

**Found by.** The author of [VB7's fix](an-answer-fences-nothing.md), by reading.

**How it showed.** A host answered a seal, and its agent restarted. The next agent opened a tunnel with that ticket, for which the coflow did not wait. A host that joined after the seal could do the same.

**Cause.** Fences lived in one agent's memory, and the leader sent each only until one agent had it. So a leader in reach did not help either, if the host was cut off afterwards.

**Fix.** An agent writes each fence to the machine's memory before its next report, with the number of the first start that the file covers. For a ticket from before that start, it asks the leader whether the coflow is sealed.
The disk would not do, since it can come back old without a sign of that.

**Cost.** A write to memory for each lease with a new fence. After a host's boot or joining, its first connection of each older coflow takes a call to the leader, and is refused in an outage.

**What is left.** A host that no leader has heard since its boot has no number. We first wrote the rule that it then refuses every ticket. That would break the promise that a ticket needs no coordinator, which `TestATicketOpensATunnelOnAHostThatHasLostEverythingAndHearsNoLeader` holds us to.
So it compares the ticket's time with its own at boot. Without a clock it cannot tell a ticket from just after its boot from one that its last agent has answered for. The hole remains if that clock is behind the leader's by more than the ticket's age.
A second reader accepted that only for an empty or old disk.

**Second fix.** Once a second, an agent notes the time of its last fence on its disk. Until a leader has heard a booted host, that asks about every ticket from before then, whatever its clock says. An old note only asks less.
With a patched build whose clock was an hour behind, a host that rebooted 2 s after its answer opened a tunnel before this fix, and refuses it now.
It costs one small synced file a second while seals come.
We first noted the highest ID. But a home's new tickets can have lower ones, and an independent tester had a booted host refuse those with right clocks (OJ1). A time changes nothing while clocks are right.
With its clock behind, a host is still exposed if that was so before its boot too, or if it joined after the seal, has an empty or old disk, or crashed within a second of its answer. To close the last, each answer would wait for a sync.

**Tests.** `TestANewAgentTakesNoConnectionAfterItsHostsAnswer` in `internal/agent/tunnel`, and those of `internal/agent/entrances`, such as `TestTheDiskTellsOfFencesThatABootHasLost`. In `internal/sched/host`, `TestAFenceOutlivesItsAgent`, and the marked `TestAHostWhoseClockIsBehindTakesNoOldTicketForNew`.

**Closed** by [No host proves that it had no connection](../../decisions/no-host-proves-that-it-had-no-connection.md).
