# A returning host's bytes were ignored (N110)

2027-01-09

**Found by.** An independent reader of [N34's fix](a-final-count-did-not-wait-for-its-only-witness.md).

**How it showed.** The only host that knew of an aborted attempt came back 20 s after the coflow's end. The count stayed short for good, and said that it was a lower bound.

**Cause.** The leader dropped a coflow's watermarks 10 s after its end, and then ignored all news of it. A host that had heard of the end dropped its own after 10 s, read or not, and repeated none once it had forgotten the coflow.

**Fix.** The leader keeps them until every host has been heard. A host keeps and repeats its own until a leader has been reading for 10 s.
A leader that lacks the watermarks adds up what it is told afresh, and the log keeps the higher sum.

Simply dropping the time limit would not do. Each checkpoint goes through the final counts, and [a pile of those](../../decisions/twenty-thousand-hosts.md#what-went-wrong) has collapsed a leader before. So the late ones lie apart, and are looked at only when they rise.

**Cost.** While a host is silent, up to 128 MiB of the leader's memory. Beyond that the oldest go, and first those that began after the last host had left.

**What is left.** If the leader changes too, or that memory runs out, the log has only the sum. It cannot tell whether that has the returning host's bytes, so it does not add them, and the count stays a lower bound.
The log would have to keep every ended coflow's watermarks while any host is silent, which among 2,000 is always. That was not built.

**Tests,** in `sched/plan`. `TestAFinalCountHasWhatOnlyALongAbsentHostKnows`, which was marked, and the three after it. `TestANewLeaderAddsWhatOnlyAReturningHostKnowsToAFinalCount` is expected to fail.
In `sched/host`, `TestAHostTellsItsLastCountsAfterACancellation`.

**Since then** [the log keeps the watermarks](../../decisions/a-count-settles.md), and that test passes.
