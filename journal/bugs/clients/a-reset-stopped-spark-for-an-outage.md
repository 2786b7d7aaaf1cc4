# EE2: In an outage, one reset stopped a Spark stage

2027-01-09

**Found by** an independent tester.

**How it showed.** With no coordinator, one connection in place was reset. The stage stood still until a leader was back.

**Cause.** An executor guessed that any reset might mean a cancellation, and called its ticket refused. The driver dropped that, and registered again, which needs a leader.

**Fix.** The guess is deleted. An agent that has reset a cancelled coflow's connection refuses the next claim, and the driver watches for a cancellation too.

**Test.** The step "a connection is reset in an outage" of Spark's `TestInPlace`.
