# `certs admin-token` left a token that nobody held

2027-01-09

**Found by.** An independent tester, by reading.

**How it showed.** With a file that existed, or a directory that did not, the command failed, and `token list` had one more administrator's token.

**Cause.** The token was made before the file.

**Fix.** The file is made first, and removed if no token comes. A kill between the commit and the write can still leave a token; its secret then exists nowhere.

**Test.** `TestNoAdminTokenIsMadeThatCannotBeSaved` in `cli`.

**Its rest (OB4).** An independent tester filled the disk, so that the file could be made but not written. The command now revokes a token that it cannot save (`TestAFullDiskLeavesNoAdminToken` in `test/disks`).
