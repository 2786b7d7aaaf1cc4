# A test of `report` needed a quiet machine

2027-01-09

**Found by.** `TestReportPlaysWhatWasObserved`, once under load, when a failover seemed to have lost observed traffic. In 135 more runs it failed once, in another way.

**Causes.** The test assumed two things that a busy machine breaks.

- The record is in the leader's memory, and a new leader starts a new one, as the command's help says. Its report covers only its own span, so we found no wrong answer. But with no traffic since, its error said only to start observing.
- The simulation repeats how late a job seems to have opened its flow, up to the time that the coflow had no backlog. The real job took 518 ms, and the simulated one 1,162, where the test allowed 1,000.

**Fix.** The error now says "since its election". The test has one coordinator. Its limit of 1,000 ms now counts from the flow's opening, by the test's own clock.
We first allowed 830 ms and the real job's whole time. A second reader rejected that, since a slower product would raise its own limit.

**What is left.** How late the flow opened in the run that failed is not known. An agent's late report would look the same, and would still fail the test.

**Test.** `TestReportSaysThatANewLeaderHasANewRecord` has the failover.
