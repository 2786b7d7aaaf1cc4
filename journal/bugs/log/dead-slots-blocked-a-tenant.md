# M9, C150: Dead slots blocked a tenant that ran nothing

2027-01-09

**Found by.** An independent tester, on real processes.

**How it showed.** An agent was restarted, and the tenant's limit lowered to 8. Its only coflow stayed queued.

**Cause.** The slots of an agent that was gone counted until the fence, 11 minutes on. Quotas kept to half of the limit under which they were given, and so could fill a lower one.

**Fix.** [Quotas go back at once](../../decisions/quotas-go-back-at-once.md). Slots count for at most half of the present limit.

**Test.** `TestQuotasLeaveHalfOfALoweredLimit` in `registry`; `TestAnAgentThatStopsForGoodLeavesItsTenantAllItsRoom` and `TestARestartedHomeFreesItsSlotsAndKeepsTheLimit` in `homes`.

**After a reboot** the next agent knows of no quota, and releases none. But once it holds a lease, nobody admits from the older ones. So if a coflow waits for their room, the leader fences them a minute later. `TestARebootedHostsQuotaGivesWayToAQueuedCoflow` shows that.

**A limit** remains for a host that stays dead or cut off. `TestAHostThatDiesKeepsItsSlotsAndNoMore` shows it.

**Why no fix exists.** An independent reader has accepted this. In one history, h0 and h1 die while h0 has a quota. In another they are cut off from all else, and h0's job fills the slots with coflows between them. The leader and all other hosts see the same in both. h0 cannot tell the cut from an outage, in which it promises to admit. So a leader that gives the slots away early in the first history exceeds the limit for minutes in the second.
