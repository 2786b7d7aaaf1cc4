# A backup took a dash for a file (K67)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** `shufflefair backup - | gzip` exited 0. The archive held one line of text, and the backup was in a file named `-`.

**Cause.** For `send` and `recv` a dash is a standard stream, and `backup` knew nothing of that.

**Fix.** It is refused, [like a pipe](a-backup-replaced-a-link-or-a-device.md).

**Cost.** Such a file must be written as `./-`.

**Tests.** `TestABackupTakesNoDashForAFile` in `internal/ops/cli`.
