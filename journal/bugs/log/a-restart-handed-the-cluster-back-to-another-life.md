# A restart handed the cluster back to another life (D90)

2027-01-06

**Found by.** A tester of [D40's fix](../security/a-disk-of-another-life-was-taken-for-an-old-one.md).

**How it showed.** A cluster was formed anew by accident, and a backup was restored into one member's emptied directory. That member restarted before the other two had been emptied. They elected a leader in the accident's life, and all that had been acknowledged since the restore was gone.

**Cause.** They waited for the restored member only during its first run, or while it led. Afterwards it passed for one with an empty disk.

**Fix.** A member of another life counts as absent if its roster leaves the asker out.

**Cost.** After such a restart no member leads until an operator has started those of the other life with empty directories, as they all advise.

**Test.** `TestARestartOfARestoredMemberRevivesNoOtherLife` in `internal/consensus/replica`.
