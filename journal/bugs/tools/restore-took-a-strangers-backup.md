# Restore took the backup of another cluster of the same name

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** `restore` replaced a registry with that of an unrelated cluster. Both had the default name.

**Cause.** Only the names were compared.

**Fix.** A backup's first line has the cluster's lineage, which no rotation of the authority changes, and `restore` refuses another's before it writes. Older backups have none, and are taken as before.

**Test.** `TestRunbookRestoresABackup`.

**Cost.** Whoever has lost every coordinator's credentials, and restores into a new cluster, must first delete that field. The error says so.
