# A leader vouched for a new host that had a past (N90)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A host was added with an agent that was not blank, and so needed no lease to take connections. It lost its memory and its disk before the log knew that it had been heard. The leader vouched for the next agent, so a coflow could complete with a lost connection.

**Cause.** [N61's fix](a-failover-forgot-that-a-host-was-new.md) took an earlier agent whose records went back to the first coflow for a blank one.

**Fix.** The leader remembers whether it has heard an agent there that was not blank.

**Cost.** None.

**Test.** `TestNoLeaderVouchesForANewHostAfterAnAgentWithWholeRecords` in `internal/sched/plan`.
