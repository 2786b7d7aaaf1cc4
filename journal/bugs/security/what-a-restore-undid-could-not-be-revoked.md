# What a restore had undone could not be revoked (X95)

2027-01-06

**Found by.** A tester of revocation.

**How it showed.** A token, a tenant or a host was made after a backup, and the backup was restored. `token revoke`, `tenant remove` and `host remove` then knew none of them. Yet agents took the token's standing tickets and the tenant's tickets for up to 14 days, and the host's certificate for a year.

**Cause.** Agents refused only what the directory listed as revoked, and only what the log knew could get on that list.

**Fix.** A restore moves the next number of hosts and of tenants above all that were given out. Agents and coordinators now [refuse every lower number that is not listed](removed-hosts-were-listed-for-ever.md), so undone hosts and tenants need no command.

Tokens have no numbers, and an agent cannot tell an undone one from one that is newer than its directory. But a token's id is the first six bytes of the mark in its standing tickets.
So for 14 days after a restore, `token revoke` takes an id that the cluster does not know, and agents refuse the tickets whose marks begin with it. The same holds after `recover`, and after a lone member has noticed that its disk is old.

**Cost.** Flows of undone hosts and tenants fail at a restore, where some went on. The runbook already had both made anew. Standing tickets of undone tokens go on working until they are revoked.
In those 14 days a mistyped id of the right form is no error. The command says that it knows no such token, and the answer has the new field `unknown`.

**Test.** `TestATokenThatARestoreHasUndoneCanBeRevoked` and `TestAgentsRefuseWhatARestoreHasUndone` in `test/members`.
