# A kill left a new cluster unformed (D92)

2027-01-06

**Found by.** A tester of [D40's fix](a-disk-of-another-life-was-taken-for-an-old-one.md).

**How it showed.** Five new members started on a network that lost a tenth of its packets, and some were killed in the first second. In 2 of 89 tries no leader was ever elected.

**Cause.** Two members had drawn different origins, and the empty ones would choose neither.

**Fix.** If no log holds anything yet, an empty member takes the lowest origin.

**Cost.** The odd member still waits until an operator empties its directory, as it says. That stays in the [known issues](../README.md#known-issues), and `TestAMemberWhoseFormationCameToNothingJoinsTheOthers` shows it.

**Test.** `TestAnEmptyMemberChoosesBetweenLivesOnlyIfNeitherHoldsAnything` in `internal/consensus`.
