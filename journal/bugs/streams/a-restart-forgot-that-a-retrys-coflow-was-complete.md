# A restart forgot that a retry's coflow was complete (N120)

2027-01-06

**Found by.** A tester of [C61's fix](a-completion-ended-a-resumed-retry.md).

**How it showed.** A retry of a complete coflow ran for longer than `retain-for`, and then one of its agents restarted. Both ends failed, because "the coflow has ended: it is forgotten".

**Cause.** Only the old agent knew that the coflow had been complete. The leader says the same of a cancelled one, whose ticket must give no access.

**Fix.** An agent notes in its file of acknowledgements that a retry has outlived its coflow's completion. The next agent takes "forgotten" for "complete" only with that note. One that never heard of the completion, or has lost both the file and its copy in memory, still ends the retry.

**Cost.** One small record for each such coflow. It has the new field `Complete`, which earlier builds skip, so the protocol stays as it is.

**Test.** `TestAResumedRetryOutlivesTheRecordOfItsCompleteCoflow` in `internal/sched/host`. Its first form gave the agent no past, and so would have let a cancelled coflow's ticket in too. It now tries both.
