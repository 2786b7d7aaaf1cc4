# Late counts and failovers in the history (XJ1 to XJ5)

2027-01-10

Status: mended by [one rule](../../decisions/late-records-are-joined-on-reading.md), with LG2 and LG3.

**Found by** the second reader of [the revisions of records](../../decisions/a-record-follows-its-coflow.md), on real daemons. Each needs a coflow that ends while its hosts are cut off, so that its count comes late. `usage` and `show` were right throughout.

| ID | how it showed | runs | cause | in 0.4.0 |
| --- | --- | --- | --- | --- |
| XJ4 | The leader is killed within a second of the late count. A sum of 1.5 MB becomes "at least 0 B". | 4 of 5 | A recheck does not know what the coflow had put into its sum, and takes out the most. A sum could list each doubtful coflow's bytes. | no |
| XJ5 | After the same kill, 4 coflows count as up to 8. | 3 of 8 | A row that comes before the recovery makes the new leader skip its recheck, and write a record without asking the store. | yes |
| XJ1 | A leader that was cut off returns, and 14 coflows count as 23. | 3 of 3 | Its sum comes after the next leader's only recheck. | yes, 28 |
| XJ2 | Then four final records fall from 3.2 MB to "at least 1.2 MB". | 3 of 3 | A record that is not `Recovered` is preferred to one with more bytes. | it ends as short |
| XJ3 | The home's cut outlasts `retain-for`, and the record keeps the name `ticket-ID`. | 3 of 3 | Only the renaming of a coflow that is still kept tells the history. | yes |

XJ4 was the revisions' own doing.

**Fix.** A leader no longer rewrites a sum. It writes what the log says of the coflow, and each search takes that coflow out of the sum that lists it. For XJ3, an adopted coflow always gets a record of its own, and a redemption that the log refuses for a forgotten coflow still brings that record its name.

**Tests.** `TestEveryEndingIsInOneRecordOrSumWithItsFinalCountAndName`, which now has leaders that die before they follow a count and parcels that come at any time; `TestARecordGetsItsNameAfterItsCoflowIsForgotten`, `TestACoflowThatTurnsOutLargeLeavesAFullSum` (LG2) and `TestARenamedCoflowIsNotFoundByItsOldName` (LG3).
