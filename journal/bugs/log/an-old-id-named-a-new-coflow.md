# An old ID named a new coflow (X22)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** The coordinators lost their disks and the note `formed`. A job that waited for its old coflow was told that a new one's completion was its own.

**Cause.** IDs were counted on from the log, and no member can know that its log is all that there has been.

**Fix.** Each leader begins its term's IDs at a reading of its clock, in ticks of 2^-20 s. That takes no extra commit: the entry that sets aside the last leader's provisional IDs carries it.
No cluster registers a million coflows a second, so the clock is above every ID that was ever given out, whatever has been lost.
If the log is ahead of the clock, some clock has been wrong, and the leader takes a random step of 2^30 to 2^31 from the log's last ID instead.
A cluster that forms anew under a clock that was set back starts far below the old IDs. To meet them, its clock would have to repeat an earlier leader's first moment, to within a second for each million coflows registered.

**Why not short IDs.** A first life cannot prove that it is the first. A note can be lost, and a permit that `init` writes can be put back with the first day's files. The authority's age says nothing of two lives in one minute, and starts again when the authority is replaced.
If calls named the life, a bare ID in a script or in `curl` would stay exposed, and one client could hold the same ID twice. Commands take a coflow's name wherever they take its ID.

**Cost.** IDs have 15 digits, and take up to 8 bytes in a report or a lease where they took 1 to 4. They stay below 2^53 until the year 2272. The log's `Reserve` has a new field. A leader no longer waits for its note before it serves.

**Tests.** `TestAnIDOfTheLastLifeNamesNoNewCoflow` in `test/members`; `TestLostIDsAreNotGivenOutAgainWhateverTheClocksSay` in `internal/coordinator`.
