# Two old disks outnumbered a life that was still booting (D91)

2027-01-06

**Found by.** A tester of [D40's fix](../security/a-disk-of-another-life-was-taken-for-an-old-one.md).

**How it showed.** An earlier life had three members, and the present one five. After a power cut two came back with disks of the earlier life, and heard only one of the others at first. They elected a leader, and the present life's registrations were gone.

**Cause.** They counted only the rivals that had answered.

**Fix.** A rival's voters that are silent count for it too.

**Cost.** With a disk of another life about, a member that is down can keep the others waiting.

**Test.** `TestTwoOldDisksOutnumberNoLifeWhoseVotersHaveYetToAnswer` in `internal/consensus`.
