# ZO13: A search of an expired time gave no warning

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** After a record had passed `keep_for`, `list --until T` was empty and named no gap.

**Cause.** Only a query's start was compared with what is kept, and this one had none.

**Fix.** A query whose end is before what is kept has a gap for all the time up to there. A new leader asks for its gaps with such a query, so it now leaves out expired endings itself.

**Test.** `TestASearchThatEndsBeforeWhatIsKeptNamesAGap` in `coordinator/history`.

**Cost.** None.
