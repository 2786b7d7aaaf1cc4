# ZC7: A search lacked runs that shared a sum

2027-01-10

**Found by** a tester of the core.

**How it showed.** A tenant ended tiny coflows of 100 runs, and 68 searches for one run found nothing, with no gap.

**Cause.** Beyond 32 sums in 10 s, runs shared one, which no search for a run matched.

**Fix.** A further sum now takes one of the tenant's records, so runs share one only in a flood. That sum is indexed as mixed, and a search by application that meets it names its time as a gap. `list` joins the gaps of all its pages.

**Tests.** `TestASearchForOneOfManyRunsFindsItsSumOrNamesAGap` and `TestASearchForARunInAMixedSumNamesAGap`.

**Cost.** One more look at an index for each file.
