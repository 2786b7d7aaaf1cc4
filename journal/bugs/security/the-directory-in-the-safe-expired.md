# The directory in the safe stopped working after a year (D6)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** Once its certificate had expired, `restore`, `certs` and the daemon all refused a coordinator's directory, although it held the authority.

**Cause.** Loading credentials refused any expired certificate.

**Fix.** A coordinator that finds its certificate expired signs itself a new one.

**Cost.** None.

**Tests.** `TestTheDirectoryInTheSafeRestoresABackup` in `test/disks`.
