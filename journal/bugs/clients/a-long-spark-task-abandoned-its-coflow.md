# A long Spark task's coflow failed as abandoned (QC6)

2027-01-09

**Found by** an independent tester.

**How it showed.** One reduce task computed for 10.5 minutes after its fetch. The job was right, and its coflow `failed`.

**Cause.** An executor called the coflow used while any task that had fetched was running, so the driver did not seal it. The leader saw no byte for the plugin's idle time-out of ten minutes.

**Fix.** An executor that has begun no fetch for five minutes lets the coflow go. The driver seals it, and a later fetch gets a successor. A longer time-out would have kept a dead driver's places for longer.

**Test.** `StageTest.aTaskThatOnlyComputesLetsItsCoflowGo`.
