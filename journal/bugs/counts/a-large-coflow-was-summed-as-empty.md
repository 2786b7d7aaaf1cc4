# ZC5, ZO28, ZR10: A large coflow was summed as empty

2027-01-10

**Found by** testers of the core, of the operator's tools and of the promises.

**How it showed.** A coflow carried 20 MB while its hosts were cut off for 6 s. It had no record, but a share in a sum of "at least 0 B". After a failover it counted twice.

**Cause.** A record waited for an unsettled count only if that was large already, and for 3 s at most. Nothing followed a count that rose later.

**Fix.** Every unsettled count gets that wait. Later rises come as [revisions](../../decisions/a-record-follows-its-coflow.md): the coflow leaves its sum, and gets a record.

**Test.** `TestARecordFollowsALateCountAndALateName` in `coordinator`, and `TestEveryEndingIsInOneRecordOrSumWithItsFinalCountAndName` in `history`.

**Cost.** See the decision.
