# The slice starved large probes (T92)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A coflow in place stood still for 1 to 4 s beside one with 320 starved connections, whose windows counted in units of 16 KB. With twelve copies of its test on four cores, 29 of 36 runs failed.

**Cause.** Large probes waited for the overdue slice. The room for the crowd's unused grants, and a slow agent, left the port no more than that slice, so they waited for ever.
A probed flow with overdue bytes did go first, but behind the whole crowd's ([T90](large-probes-starved-other-tenants.md)).

**Fix.** Each overdue byte earns the large probes a quarter of a byte, with which they pass the slice. A probed flow with overdue bytes waits in both queues. Kept room leaves space for both.

**Cost.** On a port that can carry no more than its slice, probes take up to a fifth of that. At the floor with a slice over 22% they earn nothing.

**What is left.** Such a segment takes five probes, each with a round trip between the agents. With twelve copies, where an agent often waits 100 ms for a core, that added up to over a second in 2 runs of 48, and at most to 1.23 s.

**Tests.** `TestACoflowMovesBesideManyConnectionsWithLargeUnits` in `internal/agent/inplace`, and `TestALargeProbePassesASliceThatFillsThePort` in `internal/sched/gate`.
