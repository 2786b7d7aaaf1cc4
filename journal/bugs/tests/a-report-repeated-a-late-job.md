# A test of `report` needed a quiet machine

2027-01-09

**Found by.** `TestReportPlaysWhatWasObserved`, once under load, when a failover seemed to have lost observed traffic. In 135 more runs it failed once, in another way.

**Causes.** The test assumed two things that a busy machine breaks.

- The record is in the leader's memory, and a new leader starts a new one, as the command's help says. Its report covers only its own span, so we found no wrong answer. But with no traffic since, its error said only to start observing.
- The simulation repeats how late a job seems to have opened its flow, up to the time that the coflow had no backlog. The real job took 518 ms, and the simulated one 1,162, where the test allowed 1,000.

**Fix.** The error now says "since its election". The test has one coordinator. Its limit is 830 ms and the real job's whole time by the test's own clock, where the flow alone takes 818 to 820.
That is tighter than before if the job takes under 170 ms. [An earlier change](../../measurements/changed-tests.md) subtracted the product's own figure, and so passed any invented delay. This one does not.

**Test.** `TestReportSaysThatANewLeaderHasANewRecord` has the failover.
