# A reader that woke began its coflow's wait afresh (G5)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** Seed 1714 of `torture` stalled a coflow for 1.07 s. It had waited at one receiver, which died just as its reader at another woke.

**Cause.** The second receiver did not take the end of a rest for a new backlog, and so waited its full time before it probed.

**Fix.** It does now, and probes at the next review. [That was mended](../../measurements/the-tail-of-the-torture.md) before the review's tests arrived, and they passed unchanged. It costs a probe for each rest.

**Tests.** `TestProgressWhenAReaderWakesAsTheOtherReceiverDies` and `TestHarshSeedsOfFairness` in `internal/lab/sim`.
