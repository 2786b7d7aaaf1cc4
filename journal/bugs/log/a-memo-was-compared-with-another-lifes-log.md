# A memo was compared with another life's log (D94)

2027-01-06

**Found by.** A tester of [D91's fix](two-old-disks-outnumbered-a-life-that-was-still-booting.md).

**How it showed.** D91 happened again if the one member that answered had been down while the cluster grew to five. All registrations of the present life were gone.

**Cause.** `roster.json` named all five, but was dropped because its index was below that of the old log.

**Fix.** It names its life. If that is not the log's, its voters must answer, except just after a restore.

**Cost.** A new field in `roster.json`.

**Test.** `TestAMemoOfAnotherLifeCountsWhateverItsIndex` in `internal/consensus`.
