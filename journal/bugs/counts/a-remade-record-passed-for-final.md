# ZR8: A remade record passed for final

2027-01-10

**Found by** the tester who checked a record against the promises.

**How it showed.** The times of 20 of 568 records changed when a leader that was cut off returned.

**Cause.** The new leader had made them again, and shown them as final. The old one's were better.

**Fix.** Such a record is provisional while it lies in a gap, until the leader has twice copied all that each other member has, or for 20 s. Letting the remade one win would have been less code. But it throws the true times away, and the old leader may have shown its own as final.

**Test.** `TestAFinalRecordKeepsItsTimesWhenTheOldLeaderReturns`.

**Cost.** Those records stay provisional for 20 s after a leader's death.

**What is left.** We first waited for every member without a bound, and `TestASlowQueryIsExplainedAfterFailovers` rightly failed: a dead leader kept its last records provisional for ever. So a leader that returns after more than 20 s still replaces times that were shown as final. They had said that they were lower bounds. `TestAFinalRecordKeepsItsTimesWhenTheOldLeaderReturnsLate` shows that, and is expected to fail.
