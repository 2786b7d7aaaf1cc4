# A backup replaced a link or a device (K40)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** `backup` exited 0 and had put a regular file in the place of a link, a pipe or, as root, a device such as `/dev/stdout`. What lay behind the name got no backup.

**Cause.** It renamed its draft over whatever had the name, as `recv` once did.

**Fix.** It follows links, and refuses all but a regular file, since a backup must appear whole or not at all.

**Cost.** None.

**Tests.** `TestABackupReplacesNoLinkAndNoPipe` in `internal/ops/cli`.
