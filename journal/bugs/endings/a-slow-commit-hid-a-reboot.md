# A slow commit hid a reboot (T101)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader attacked [the ledger in memory](a-lost-disk-hid-a-lost-connection.md). On real processes, a coflow completed with a loss.

**Cause.** A coflow was dated from when the planner heard of its commit. A provisional ticket works before that, so a reboot during a slow commit seemed older than the coflow.

**Fix.** The leader notes when it gave out each ticket, and dates the coflow from then.

**Cost.** None.

**Tests.** `tunnel`: `TestARebootWhileARegistrationCommitsHidesNoLostUpload`; `plan`: `TestARecordMustBeOlderThanATicketWhoseCommitWasSlow`.
