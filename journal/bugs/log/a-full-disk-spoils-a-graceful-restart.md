# A full disk spoils a graceful restart (RA5)

2027-01-09

**Found by.** An independent tester.

**How it shows.** With one of three members dead, another is stopped to free its disk. It then waits for the dead one.

**Cause.** A member that cannot write gives no shutdown notice, so its stop counts as a crash.

**Fix.** It now gives the notice, which ends at its last durable entry. It has acknowledged no later one.

Its disk must still name the witnesses first. Otherwise a run with `--trust-disk` could commit entries unseen by them, and they would repeat the notice to a later run with an old disk.
A full disk still takes empty files, so their names hold that record. A stuck disk is waited for, up to 10 s.

**What is left.** A disk that takes not even that gives no notice. Its stop is a crash, which is [C10](one-dead-and-one-crashed.md). The same tester showed two more ways to that, as RA3 and RA4.

**Tests.** `TestAMemberWhoseDiskIsStuckForAWhileRestartsGracefullyInABareMajority` in `test/disks`. `TestAMemberThatCannotWriteRestartsGracefullyInABareMajority` kills the member with a second signal, and is still expected to fail.
In `consensus`, on the production core, `TestAFullDisksShutdownNoticeServesOnlyTheNextRun` has the history above.
`TestRandomStopsWithFullDisks` mixes such stops with old and empty disks, cuts and crashes. 20 schedules of three and five members were safe. With witnesses that repeat stale notices, 20 of 100 were not.
