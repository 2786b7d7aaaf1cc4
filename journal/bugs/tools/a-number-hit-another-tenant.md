# ZG8: A name of digits hit another tenant's coflow

2027-01-10

**Found by.** A tester of the guards between tenants, in every run.

**How it showed.** A tenant registered the ID of another's coflow as a name. `cancel NAME --tenant T` then cancelled the other tenant's. A name such as `20270110` could never be given to a command.

**Cause.** Commands took every number for an ID, and then ignored `--tenant`. Only the command `register` refused such names.

**Fix.** A number is looked up both ways, never gives another tenant's coflow than `--tenant` says, and is an error if it is ambiguous. Leaders and homes refuse a new name of 15 digits or more, which is how long IDs are. Refusing all numbers would have broken programs that name their coflows by dates.

**Test.** `TestANumberNeverStandsForAnotherTenantsCoflow`.
