# Complete while a first attempt still delivered (C161)

2027-01-09

**Found by.** CI, in `torture --scale 250 --transports streams --seed 10101`, which passed in 0.3.0.

**How it shows.** At 89.462 s a coflow is shown complete while attempt 0 of its flow is still delivering.

**Cause.** The audit was wrong. Attempt 0's receiver was paused from 27.6 s to 675.6 s, and its sender failed at 34.8 s. Attempt 2 delivered the flow to another host at 89.432 s, which satisfies the seal. When the paused host woke, its reader took a last few bytes.
In 0.3.0 the check left out every attempt whose hosts were out of contact. C113's fix had removed that excuse whole.

**Fix.** The check leaves such an attempt out only if a higher one has arrived whole before the completion. That is stricter than in 0.3.0.

**Cost.** None.

**Test.** The seed is back in `TestHarshRunsThatOnceFailed`. `TestCompleteWhileSomethingDelivers` in `internal/lab/audit` has a case on each side of the rule.
