# A completion ended a resumed retry (C61)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** A retry of a complete coflow was moving when both agents restarted. The sender's came back after 8 s. By then the reader had failed, because "the coflow has ended".

**Cause.** To the new agent that flow had never been opened, so it got the 5 s of a late reader whose writer may never come.

**Fix.** A reader that has had a sender waits for it for a minute, as in an active coflow.

**Cost.** None.

**Test.** `TestAResumedRetryOfACompleteCoflowWaitsForItsSender` in `internal/sched/host`.
