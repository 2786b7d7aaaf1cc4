# A late retry was noted too late (S63)

2027-01-06

**Found by.** A tester of [N120's fix](a-restart-forgot-that-a-retrys-coflow-was-complete.md).

**How it showed.** A retry began after its coflow's completion. Its receiver's agent was killed 50 ms later, and stayed away until the leader had forgotten the coflow. Both ends failed in 5 of 12 runs.

**Cause.** The note that a retry has outlived its coflow was made only at the next review, up to 100 ms later. And an agent that has not yet heard of the completion has nothing to note.

**Fix.** An agent makes the note when it admits such a retry. Of retries that began 2 s after the completion, 5 of 12 failed before, and none of 12 now. The second cause stays open: of those that began after 0.3 s, 6 of 9 still failed. Taking every forgotten coflow for complete would let in the ticket of a cancelled one.

**Cost.** A retry that is over within 100 ms now leaves that small record too.

**Test.** `TestALateRetryOutlivesTheRecordOfItsCoflowDespiteAKillAtItsStart` in `internal/sched/host`. `TestARetryOutlivesACompletionThatItsAgentNeverHeardOf` shows what is left.
