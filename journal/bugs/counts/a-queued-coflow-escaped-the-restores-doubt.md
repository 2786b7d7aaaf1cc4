# A coflow that was queued at the backup completed after a loss (VB6)

2027-01-09

**Found by.** An independent tester of the fixes of K61, D121 and C113.

**How it showed.** It ran and lost an upload after the backup. Its agents restarted, and after the restore it completed.

**Cause.** The restored log admitted it anew, so agents that had started since its first ticket could answer for it.

**Fix.** Its ticket's age counts as unknown.

**Cost.** Such a coflow is unverified unless its job vouches. This needs protocol 13.

**Test.** `TestNoAgentAnswersForACoflowThatWasQueuedAtTheBackup` in `internal/coordinator/registry`.
