# A repeated confirmation was answered before it was saved (C68)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** A `Confirm` straddled a restart of its agent, and returned nil. The agent was killed again at once, and in 5 of 60 tries the coflow never completed.

**Cause.** The new agent answered before it had logged the acknowledgement, so there was no save to wait for.

**Fix.** It logs first.

**Cost.** Such a `Confirm` waits for the disk, as any other does.

**Test.** `TestARepeatedConfirmationWaitsForASlowDisk` in `internal/agent`.
