# A new tenant read a removed namesake's usage (GA2)

2027-01-09

**Found by.** One independent tester by reading, and another on real processes.

**How it showed.** After `tenant remove b` and `tenant set b`, the new tenant's `usage` had the former one's applications and bytes. An administrator's export billed them to it.

**Cause.** The ledger goes by names, since it outlasts tenants. All else goes by their numbers.

**Fix.** When a tenant is added, any rows under its name move to `NAME (former)`, which no tenant can be called. A tenant's number in each row would have needed a new format, and stored rows have none.
Rows are not moved at the removal, so that the last bill of a tenant that has simply left keeps its name.

**Test.** `TestANewTenantInheritsNoRowsOfANamesake` in `registry`.

See also [a namesake from before `upgrade finish`](a-namesake-before-the-upgrade-was-finished.md).
