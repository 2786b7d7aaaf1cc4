# A coflow of streams that was queued at a backup ended unverified (VC6)

2027-01-09

**Found by.** An independent tester of VB6's fix.

**How it showed.** After a restore it was admitted, all its flows arrived, and it ended unverified. No agent had restarted.

**Cause.** It may have had a ticket in the lost history, so we took no agent for older than that ticket. But the ticket cannot be older than the backup.

**Fix.** A restore dates each queued coflow from the backup. A later restore keeps that date.

**Test.** `TestARevivedQueuedCoflowIsAsOldAsItsBackup` in `internal/coordinator/registry`.
