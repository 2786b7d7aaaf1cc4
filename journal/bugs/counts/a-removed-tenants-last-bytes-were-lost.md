# ZC12, ZO20, ZO26: A removed tenant's last bytes were lost

2027-01-10

**Found by** testers of the core and of the operator's tools.

**How it showed.** A tenant was removed just after its traffic, or while a host was cut off. `usage` had 0 of 15 MB of its coflows, and 3 MB of unclaimed bytes in a row with no tenant. It passed for exact.

**Cause.** The ledger's rows go by name, and the removal dropped the only way from a tenant's number to that. A late count was skipped for that reason, and late unclaimed bytes got the empty name.

**Fix.** The entry that removes a tenant keeps its number and name. Its unsettled counts go on rising, and all late bytes join its rows, or those of `NAME (former)` once a namesake exists. We did not make the removal wait, since one dead host would block it.

**Test.** `TestARemovedTenantsLateBytesJoinItsRowsAndNotItsNamesakes` in `registry`, and the stories.

**Cost.** The registry keeps the names of the last 4,096 removed tenants.
