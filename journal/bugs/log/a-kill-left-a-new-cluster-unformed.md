# A kill left a new cluster unformed (D92)

2027-01-06

**Found by.** A tester of [D40's fix](../security/a-disk-of-another-life-was-taken-for-an-old-one.md).

**How it showed.** Five new members started on a network that lost a tenth of its packets, and some were killed in the first second. In 2 of 89 tries no leader was ever elected.

**Cause.** Two members had drawn different origins, and the empty ones would choose neither.

**Fix.** If no log holds anything yet, an empty member takes the lowest origin. That let the others form the cluster, but the odd member still waited for an operator.
It now gives up its log when the leader of another life calls it, if that log has no entry and the member has never left the first term, in which nobody is elected. Nobody can have relied on such a disk.
The member then checks itself as one with an empty disk does, and the log that it copies replaces its own.
That needed a change to the files too: they skipped a snapshot whose position they already had, and the first snapshots of all lives have the same one.

**Cost.** None. A member that has voted in a life that came to nothing still waits for an operator, but a vote takes a majority that holds that life.

**Test.** `TestAnEmptyMemberChoosesBetweenLivesOnlyIfNeitherHoldsAnything` and `TestAMemberWhoseFormationCameToNothingJoinsTheOthers` in `internal/consensus`, and `TestAMemberGivesUpALogThatHoldsNothing` in `internal/consensus/replica`.
