# A restart cut a flow that ran on after its coflow's completion (ZC3)

2027-01-10

**Found by.** A tester of the core.

**How it showed.** A speculative attempt completed a coflow while the first still ran. The agent of the first one's reader restarted, and both of its ends failed with "the coflow has ended: it is complete".

**Cause.** A finished coflow takes no new first attempt, and the new agent took the flow that resumed for a new one. If the sender came back before the completion was heard and the reader after it, the flow was ended for having no reader.

**Fix.** A flow whose ends have met is never new. Its reader says so by the writer that it names, and its sender by `HadReader`. Either end then waits for the other by its own time-out.
An agent also saves that such a flow has outlived its coflow, as it did for retries, since the leader may forget the coflow before the next restart.

**Test.** `TestAFirstAttemptResumesInACompleteCoflow` in `sched/host`, in each order of the two ends and the completion.

**Cost.** A sender whose reader is gone for good hears of that 5 s after the restart, and not at once.
