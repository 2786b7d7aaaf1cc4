# A continuation inherits too little (RK1)

2027-01-09

**Found by.** An independent tester, who took a tolerance out of another's check.

**How it shows.** A coflow of one flow is cancelled while it sends. Its exact count is 9.6 MB, but a registration that `continues` it inherits 4.3 MB. That only ranks the new one too high. Release 0.3.0 does the same.

**Cause.** A continuation inherits the busiest port's count, which is fixed at the ending. Final counts raise only the total.

**Still open;** no fix was built. The log's late counts would have to carry the busiest port too.

**Test.** `TestAContinuationInheritsWhatWasCountedAfterTheEnd` is expected to fail.

**Since then** it is [mended](../../decisions/a-count-settles.md), and the test passes.
