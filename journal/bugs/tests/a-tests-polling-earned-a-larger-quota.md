# A test's polling earned its home a larger quota

2027-01-10

**Found by.** A loop of the quick tests on crowded cores, in one run of ten.

**How it showed.** `TestTheDashboardsPagesHaveEachCoflowOnceByAge` needs a newest coflow with the lowest ID, and found the IDs in order of age.

**Cause.** It waited for its home's quota by asking for a ticket every 5 ms. Each try counts as demand, so after 60 ms the home wanted a larger quota. That came after the leader's next ID, and so had higher ones.
With the first quota put off by 100 ms, 13 of 20 runs of this test and `TestAListGoesOnAfterItsLastCoflowIsForgotten` failed so. A client that gave up on a slow home would have the same effect, and the record cannot rule that out.

**Fix.** The pauses between the tries double, and the last ticket is taken from the home itself. All 20 such runs then passed. The checks are the same.

**Cost.** None.
