# One tenant's lists stalled all registrations (L2)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** While 2,000 callers listed one tenant's coflows, registrations waited for 10 s, and saved counts grew older than 1 s.

**Cause.** Each list scanned under the registry's read lock, and each batch of the log waited for all the readers that had gathered.

**Fix.** Lists take turns, as calls for the status do, so the log waits for one scan at most.

**Cost.** Lists no longer run in parallel.

**Tests.** `TestListsQueueAwayFromTheLogAndByCaller` in `internal/coordinator`. The stall itself shows only on a cluster of full size, and that run has not been repeated.
