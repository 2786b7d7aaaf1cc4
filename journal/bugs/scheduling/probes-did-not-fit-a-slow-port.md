# Probes did not fit a slow port (G36)

2027-01-05

**Found by.** The simulator's `torture`.

**How it showed.** Seed 800420 of `torture --scale 2500` lowered a port to 250 kbps, and 400 coflows waited there. Some stalled for 7 s.

**Cause.** Probes of 32 bytes for all of them took more than the port. They leave in the order of their peers, so those to the last peer never left.

**Fix.** A probe shrinks, down to one byte, so that one for each of the port's coflows takes at most 100 ms.

**Cost.** None at over 2.6 kbps for each coflow.

**Test.** `TestProbesOfThousandsOfCoflowsFitASlowPort` in `internal/lab/sim`.
