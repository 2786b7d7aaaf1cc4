# A completion that the log had refused ignored a retry (C113)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** A sealed coflow's last flow arrived while the coordinators' disks were full. A retry then began, and ran for 5 s. When the disks were freed, the coflow completed during that retry, with a count that lacked it.

**Cause.** The planner took no news of a coflow once it had found its end, and proposed the same end each second.

**Fix.** A completion stays open to news until it is durable. Before it is proposed again it gets the latest count, or is withdrawn if a retry is running.

**What is left.** The first proposal may have reached a member's log before the disks filled up, as it did when the tester's case was run again. Any later leader may commit that entry, so nobody can withdraw it. That is in the README's limits.

**Cost.** None.

**Test.** `TestACompletionThatTheLogHasRefusedWaitsForARetry` and `TestACompletionThatIsProposedAgainHasTheLatestCount` in `internal/sched/plan`. `TestACompletionThatWaitsForTheDiskWaitsForARetry` in `internal/coordinator` shows what is left.
