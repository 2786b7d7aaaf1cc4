# A seed of the torture met the margin for drifting clocks (A190)

2027-01-06

**Found by.** The simulator's `torture`.

**How it showed.** Seed 808403 of `torture --scale 250` reports a coflow that failed for a host's lost record without a cause. It does so on `4c9cd5a` too.

**Cause.** The coflow was registered 4 ms after the rebooted host's agent had started, and that host was then cut off for 8 s. Two clocks may come apart by a thousandth, which is 8 ms in that time. So the leader could not prove that the coflow was the younger, and only failure is safe. That is the limit A18. The audit compares the true times, and allows for no such margin.

**What was done.** Nothing is changed, and the seed still fails. Widening the audit's excuse would make it less strict.
