# A new leader showed counts that were many seconds old (C111, C112)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** The coordinators' disks were full for 7 s, and the leader then changed. Its successor's first answers were 7 s behind (C111). After 8 s in which the leader changed every 0.3 s, some coflows' counts were 8 s behind (C112).

**Cause.** A new leader showed the last checkpoint at once, however old that was. And each term began its round of the eight shards at the same place, so short terms never saved the last ones.

**Fix.** Until a new leader has heard every host, or for a second, each checkpoint takes all shards. Until those are committed it holds back its answers about the active coflows of earlier terms, and their cancellation. A seal takes effect at once, and only its answer waits.

**Cost.** After a failover, calls about such a coflow take as long as the hosts need to report, and a second if one is down. New coflows, flows and endings do not wait.

**What is left.** A host that comes later than that is not in the first answers. A tester of the fix showed it, and it is C132, in the README's limits.

**Test.** `TestANewLeadersFirstAnswersHaveWhatItsHostsHaveTold` in `internal/coordinator`, and `TestAFullCheckpointHasEveryShard` in `internal/sched/plan`.
