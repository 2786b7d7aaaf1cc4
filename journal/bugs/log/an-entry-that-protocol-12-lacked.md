# AB1: A log entry that protocol 12 lacked

2027-01-09

**Found by.** A reader of the change, and then an independent tester. No release had it.

**How it showed.** After a rolling upgrade with no `upgrade finish`, members that were rolled back exited with "malformed registry data".

**Cause.** A restarted agent had `ShrinkQuota` committed, whatever the protocol. The first fix of M3 had likewise changed what an old redemption does.

**Fix.** [The agent releases the quota](../../decisions/quotas-go-back-at-once.md), with an entry that protocol 12 has. The redemption changes only in protocol 13.

**Test.** The command is deleted. `TestAHomeReleasesOnlyItsOwnQuotas` in `registry` shows the entries that replace it.
