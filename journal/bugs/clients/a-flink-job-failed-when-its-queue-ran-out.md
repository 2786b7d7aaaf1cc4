# A Flink job failed when its exchange passed `queue-for` (QC3)

2027-01-09

**Found by** an independent tester.

**How it showed.** A job that ran on the standing coflow failed with `coflow_closed`, and so did its ten restarts.

**Cause.** The connector repeated the name of a coflow that had ended, and took the refusal for a lasting one.

**Fix.** It registers under a new name, and keeps the standing ticket meanwhile. Spark's connector already did that.

**Test.** The step "a queue whose time runs out" of `TestJobsFailOnlyWhenTheyShould`.
