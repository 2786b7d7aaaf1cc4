# The weights ended a test's cause

2027-01-10

**Found by.** CI, under the race detector. `TestRealCausesAreFound` waited a minute for `explain` to blame a flooding tenant's allowance.

**Cause.** The test's premise no longer held. It floods a port with 30 endless coflows, beside a giant of a tenant of weight 20.
We asked `explain` every 1.6 s. It blamed the allowance until 5.3 s, and from 6.9 s to the end at 24 s it named the other tenant's weight.
That is right: [the weights](../../decisions/weights-that-divide.md) then hold the flood to its share, so the gate no longer throttles it.
The test needs three equal answers in a row, and a slow machine can miss those first seconds. The failing run kept no answers, so that last step is inferred.

**Fix.** That case runs with a `share_lag` of an hour, which is the order for which it was written. Its load, its checks and its time are as they were.
`TestALastingFloodHearsOfTheOtherTenantsWeight` runs the same load with the default, and demands the new answer. Both passed 20 of 20 runs under the race detector on a crowded machine.

**What is left.** Even so the allowance comes and goes, since a throttled tenant's excess wears off. The case took 13 to 31 s, and each of its two waits may take 60 s.
