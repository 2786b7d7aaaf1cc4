# A port took more coflows than it could keep moving (T91)

2027-01-09

**Found by.** `torture`, and a test of 400 coflows on 4 Mbps.

**How it shows.** Each stands still for 2 s.

**Cause.** TCP sends no less than a segment, or [a unit](../../decisions/unit-probes.md), and one for each is more than the port carries in a second.

**Fix, in part.** A host refuses a new coflow's claim with `not_in_place` once a turn for each waiting one takes 800 ms. Connectors then take a tunnel, whose probes are 32 bytes.
A tenant with less than an equal part of the crowd is not refused.

**Still open** for coflows that all claim before any writes, for blocks, and when a port's capacity falls. See [the kernel's minimum](../../decisions/the-kernel-pays-a-minimum.md) for why.

**Tests.** `TestAPortRefusesCoflowsThatItCannotKeepMoving`. `TestEachCoflowOfACrowdMovesEachSecond` is expected to fail.
