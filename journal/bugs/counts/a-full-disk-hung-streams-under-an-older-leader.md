# A full disk hung streams under an older leader (OE3)

2027-01-09

**Found by.** An independent tester, while rolling back to 0.3.0.

**How it showed.** Every byte had arrived, and `recv` hung until its time-out.

**Cause.** [Our fix of A73](a-success-was-told-before-its-sync.md) holds a success until the disk or the log has it. A leader of 0.3.0 never says that the log has.

**Fix.** It does say when a save has taken 4 s. So under such a leader a success is told once it has gone on answering for 10 s without saying so. Hosts already forget watermarks by that rule.

**Cost.** With a sick disk under such a leader, each success takes about 10 s.

**Test.** `TestAnOlderLeaderHasSavedWhatItHasLongHadWithoutComplaint` in `sched/host`.
