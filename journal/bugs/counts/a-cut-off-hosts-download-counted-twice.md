# ZO27: A cut-off host's download counted twice

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** A host downloaded 80 MB from an external server, and lost its coordinator for 10 s. Two records began at the same moment, and added up to "at least" 116 MB.

**Cause.** The leader ends a burst after 3 s of silence. A report has a burst's totals, so the next one began a new coflow with all the bytes again.

**Fix.** The book keeps the last report of each burst that was not over when its coflow ended. If the burst is heard of again, the next coflow begins where that report stopped, with only the rest of its bytes and time. The download still has two records, which now add up.
Only one leader's memory has that report, so a paused leader and its successor still count a burst twice (ZO8).

**Test.** `TestABurstThatOutlastsItsHostsSilenceCountsOnce` and `TestTheBookForgetsASilencedBurstWithItsCoflow` in `coordinator/inferred`.

**Cost.** One report in memory for each such burst, until its coflow is forgotten.
