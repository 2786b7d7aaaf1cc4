# The load dropped an answer that came just before a hang-up

2027-01-10

**Found by.** A loop of the quick tests on crowded cores.

**How it showed.** `TestAReleaseThatFindsNoFileLosesNoBytes` counted four calls to its agent, and not three.

**Cause.** The load's program waits for an order's answer or for the loss of its agent. If both had come by the time it looked, Go chose at random, and an order that had been answered was given again.

**Fix.** The answer counts first. With a pause of 30 ms before that wait, the test failed in 15 runs of 20 before, and in none after. The test is unchanged.

**Cost.** None.
