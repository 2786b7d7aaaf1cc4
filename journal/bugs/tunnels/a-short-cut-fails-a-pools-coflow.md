# A short cut fails a pool's coflow (RK2, open)

2027-01-09

**Found by.** An independent tester.

**How it shows.** In a cut of 4.6 s, pooled connections that awaited an answer were reset after 3.8 s, and 19 coflows failed. A plain tunnel sat the cut out. Release 0.3.0 does the same.

**Cause.** A failed dial of the far agent breaks every pooled connection whose program waits, so that Spark can fetch elsewhere. Spark's seal accepts that, but another owner's need not.

**Still open;** no fix was built. To wait a minute would delay Spark's recovery from each dead agent, so an owner would have to say which it wants.

**Test.** `TestAPooledRequestSitsOutAShortCut` is expected to fail.
