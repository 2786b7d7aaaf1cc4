# A busy cluster could not be backed up (C4)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** From about 250,000 ended coflows, `backup` always failed with "too many of your requests, or too large ones". The defaults keep 400,000 for 40 tenants.

**Cause.** The backup was one response, and a caller's responses are bounded at 24 MiB.

**Fix.** The leader captures the registry once, and hands it out in pieces of 1 MiB, which the command writes to its draft file. The leader holds at most two backups, each until its last piece is
fetched or none has been for 10 s. If the backup is gone, as after a change of leader, the command starts again. A request for the whole at once gets a clear refusal above 16 MiB.

**Cost.** New fields in the API. The file's format is the same. Each backup in progress takes the registry's encoded size in the leader's memory, 40 MB at 400,000 coflows, and twice more as garbage.

**Tests.** `TestABusyClusterCanBeBackedUp` and `TestAFullRegistryIsBackedUpUnderLoadAndRestored` in `test/members`, and `TestHeldBackupsAreFewAndExpire` in `internal/coordinator`.
