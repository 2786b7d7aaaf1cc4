# A healthy path of 10 ms was graded faulty (G7)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** In seed 1465 of `torture` a tenant was 1.9 s of its share short, with a slice of 40% at 100 Mbps.

**Cause.** The port's own queue lifted the round trip over the limit for a healthy path. The slice served faulty flows last, and on a full port that meant not at all.

**Fix.** A path within the promise may also have the port's median queue. And a faulty flow goes last only where there is no room for both, so a wrong grade no longer starves it.
[Both were mended](../../measurements/the-tail-of-the-torture.md) before the review's test arrived, and it passed unchanged.

**Tests.** `TestHarshSeedsOfFairness` in `internal/lab/sim` replays the seed. Any change moves a seed's events, so each cause has its own: `TestAPortsOwnQueueMakesNoPeerFaulty` and `TestADoubtedFlowKeepsItsPlaceInTheSliceIfThePortHasRoom`.
