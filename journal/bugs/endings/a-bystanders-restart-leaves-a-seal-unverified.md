# A seal that names no hosts is unverified after any host's restart (U20)

2027-01-09

**Found by.** A reader of [the rule for completion](../../decisions/one-rule-for-completion.md).

**How it shows.** A sound coflow of connections ends unverified, and its reason names a host that it never used.

**Cause.** Such a seal asks every host, and a new agent cannot speak for the last. The log's entrances do not suffice, since a pool's client may write before its host has added itself.

**Fix.** None was built. An agent could hand on, beside its fences, which coflows it has held and whether it had a pool. That would cover no reboot.

**Test.** `TestABystandersRestartLeavesNoCoflowUnverified` in `internal/sched/plan` is expected to fail.

**Closed** by [the rule that only the job's word completes connections](../../decisions/only-the-jobs-word.md). No seal depends on a host any more.
