# A namesake from before `upgrade finish` kept a removed tenant's usage (OB3)

2027-01-09

**Found by.** An independent tester.

**How it showed.** After `tenant remove`, `tenant set` and then `upgrade finish`, the new tenant's token read the former one's `usage`.

**Cause.** [The rows move](a-new-tenant-read-a-namesakes-usage.md) only in protocol 13, since older members must apply the same change.

**Fix.** Until the upgrade is finished, the leader refuses a new tenant whose name has rows, and says why. Moving them at the finish was not built: protocol 12 records neither when a tenant was made nor whose a row is.
That left the namesakes that release 0.3.0 has made.

**We argued that no fix exists** for those. In one history, tenant 0 is called t, has some usage, and is removed, and tenant 1 takes its name. In another, tenant 0 is called u and has none, and the usage is tenant 1's. Protocol 12 keeps rows by name, and no former names, so both leave the same state. Hiding the rows mends the first history, and gives a wrong `usage` in the second.
An independent reader rejected that: the rows' owner cannot be known, but they need not be shown. The finish could withhold older rows from each tenant whose number is above a removed one's, say so in the answer, and keep them for administrators.

**The second fix** does that. A tenant is a possible namesake if a number below its own is vacant, unless the ledger has a vacant name for every such number: then no name was used twice.
Until the finish it gets no rows. The finish sets its rows aside, and it sees all later ones. The answer says `withheld`, and `usage` says why on its standard error.

| other option | why not |
| --- | --- |
| Withhold from every tenant above a removed one. | Any ordinary removal would hide most tenants' history. |
| Show administrators those rows as `NAME (former)`. | Most are the present tenant's, whose bill would then be short. |
| Refuse a request that covers those days. | Plain `usage` would fail for 400 days. |

**Cost.** An innocent tenant also loses sight of its older rows, if a lower number is vacant and some removed tenant has left no row, or a restore has skipped numbers. An administrator's rows are as 0.3.0 showed them, so they do not tell the namesakes apart.

**Tests.** `TestANamesakeMustWaitUntilTheUpgradeIsFinished` in `registry`, and `TestTheAPIRefusesANamesakeBeforeTheUpgradeIsFinished`. For the second fix, `TestANamesakeThatAnEarlierReleaseMadeInheritsNoRows` and `TestOlderRowsAreWithheldOnlyFromAPossibleNamesake`.
