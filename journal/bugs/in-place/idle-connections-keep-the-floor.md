# Idle connections keep their parts of the floor (RF5)

2027-01-09

**Found by.** An independent tester.

**How it shows.** With its agent dead, one busy connection beside 50 idle ones got 0.13% of its port, and not 7%. Four beside 600, on 20 Mbps with a slice of 1%, got nothing for 13 s.

**Cause.** Only connections whose part is under a segment in 200 ms may take what others leave, and only if a segment is under 100 ms of the whole floor.

**Fix.** [Only hungry lanes divide the floor](../../decisions/a-dead-agent-is-an-expired-lease.md).

**Test.** `TestADeadAgentsHostGetsTheFloorOfAnExpiredLease`.
