# M9, C150: Dead slots blocked a tenant that ran nothing

2027-01-09

**Found by.** An independent tester, on real processes.

**How it showed.** An agent was restarted, and the tenant's limit lowered to 8. Its only coflow stayed queued.

**Cause.** The slots of an agent that was gone counted until the fence, 11 minutes on. Quotas kept to half of the limit under which they were given, and so could fill a lower one.

**Fix.** [Quotas go back at once](../../decisions/quotas-go-back-at-once.md). Slots count for at most half of the present limit.

**Test.** `TestQuotasLeaveHalfOfALoweredLimit` in `registry`; `TestAnAgentThatStopsForGoodLeavesItsTenantAllItsRoom` and `TestARestartedHomeFreesItsSlotsAndKeepsTheLimit` in `homes`.
