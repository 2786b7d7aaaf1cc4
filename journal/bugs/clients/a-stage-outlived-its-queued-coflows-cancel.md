# EE5: A Spark stage ran although its queued coflow was cancelled

2027-01-09

**Found by** an independent tester.

**How it showed.** A stage waited for cores, and its coflow for admission. `cancel` was confirmed, and the job succeeded under a successor.

**Cause.** The driver watches only open coflows that have a ticket. It heard of the cancel when it tried to seal the unused coflow, and dropped that.

**Fix.** Such an answer now cancels the stage, unless its attempt has ended. If the seal of an admitted coflow is refused, the driver asks why, since a cancel can also fall between its last look and the seal.

**Test.** `CoflowsTest.aCancellationStopsAStageWhoseCoflowHasGoneUnused`.
