# The seals of queued coflows could block an active one's (X50)

2027-01-05

**Found by.** Someone who read the code; the record does not say who.

**How it showed.** By reading, and then in a test. A tenant sealed its queued coflows until its part of the pool of ranges was full. The seal of its active coflow was then refused again and again.
That coflow could not complete, so none of the queued ones was admitted, until a time-out failed them after ten minutes.

**Fix.** Queued coflows may use only half of the pool, and do not count against the reserve of their tenant's active ones. So an active coflow's seal waits only for sealed, active coflows, which end by themselves.

**Cost.** A lone tenant's queued seals are refused from 790,000 ranges on, which is half as many as before.

**Test.** `TestQueuedCoflowsLeaveRoomForAnActiveOnesSeal` in `internal/coordinator/registry`.
