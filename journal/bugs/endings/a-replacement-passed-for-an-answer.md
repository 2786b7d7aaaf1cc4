# A replacement passed for an answer (D80)

2027-01-06

**Found by.** A tester of [D30's](a-namesake-answered-for-a-dead-host.md) and [D35's](../security/a-replaced-host-stayed-valid.md) fixes.

**How it showed.** A strict seal that named no hosts waited for a dead one. A replacement joined under its name, and the coflow completed at once, without that host's upload.

**Cause.** The join removed the old number, which passed for an operator's word that the host had had nothing.

**Fix.** It counts as [an automatic removal](an-automatic-removal-passed-for-an-answer.md).

**Cost.** None beyond D30's.

**Test.** `TestAReplacementIsNoAnswerToASealThatWaits` in `test/members`.
