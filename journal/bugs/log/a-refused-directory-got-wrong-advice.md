# A refused data directory got advice that could not be followed (R1)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A coordinator that found a data directory of commit `089a240` refused it untouched, as it should. But it told the operator to run the release before,
and then `shufflefair upgrade finish`. No build before 0.2.0 has that command.

**Cause.** Such a directory has today's files, with entries in protocol 3. Every protocol below the oldest was taken for that of a skipped release.

**Fix.** Below `compat.First`, the error says to take a backup with the old build and restore it. We tried that from `089a240` on real processes, and the restored cluster had its coflow. It costs nothing.

**Test.** `TestADirectoryFromBeforeRollingUpgradesIsSentToABackup` in `internal/consensus/replica`.
