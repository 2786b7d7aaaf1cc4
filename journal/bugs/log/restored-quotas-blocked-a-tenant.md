# VB8: Quotas from a backup queued a tenant that had room

2027-01-09

**Found by.** An independent tester.

**How it showed.** After a restore, with every host healthy, 24 of 64 coflows stayed queued under a limit of 64.

**Cause.** Their homes had released those quotas since the backup, and forgotten them.

**Fix.** The leader fences a quota from before a restore or a recovery after 15 s, if a coflow waits for its room. By then a home that it hears has redeemed its tickets.

Two other ways were not built. Counting no such slots could exceed the limit. If a home released all quotas that it does not know, a reboot would void running tickets that are now adopted.

**Cost.** If the home stays cut off for longer, its unredeemed tickets are void, as are those of every quota that is newer than the backup.

**Tests.** `TestAQuotaFromABackupSoonGivesWayToAQueuedCoflow` in `registry`.
