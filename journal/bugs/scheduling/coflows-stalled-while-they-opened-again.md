# Coflows stalled while they opened again (G37)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** After a broken link, a thousand coflows on a port of 1 Mbps took over 3 s to open again, which broke `progress`.

**Cause.** Opens may take only a quarter of a port, so that a flood of them holds up nobody else.

**Fix.** A coflow that has waited there for 300 ms, with no flow that is open and backlogged, opens one flow out of turn, and another every 300 ms while that lasts. Its probes would cost the port as much if it were open.
Headers of 512 bytes or more still wait for their turn.

**Cost.** Opens can exceed their quarter by one message for each stalled coflow in every 300 ms.

**Tests.** `TestAThousandCoflowsOpenAgainOnASlowPort` in `internal/lab/sim`, and `TestACoflowThatHasStalledAtTheMeterOpensOneFlowAtATime` in `internal/sched/host`.
