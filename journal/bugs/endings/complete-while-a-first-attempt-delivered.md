# Complete while a first attempt still delivered (C161)

2027-01-09

**Found by.** CI, in `torture --scale 250 --transports streams --seed 10101`, which passed in 0.3.0.

**How it shows.** At 89.462 s a coflow is shown complete while attempt 0 of its flow is still delivering.

**Cause.** Not traced. Retries are now committed first, and the audit has lost its excuse `retry-unheard`, so the breach may be new or only newly seen.

**Still open.** The seed has moved, unchanged, to `TestNoCoflowCompletesWhileAFirstAttemptDelivers`, which is expected to fail.
