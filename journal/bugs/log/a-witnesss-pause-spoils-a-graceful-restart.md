# A witness's pause spoils a graceful restart (VF8)

2027-01-09

**Found by.** An independent tester, under random faults.

**How it shows.** One of three members is dead. Another is stopped while the third pauses for 0.6 s. Its next run waits for the dead one.

**Cause.** A member that stops counts whoever is silent for 250 ms as absent. With too few left, it gives no shutdown notice.

**Still open;** it was found too late for a fix to be tested. The member could go on asking for the 2 s that a stop may take. The last member of a cluster would then always take that long.

**Test.** `TestAGracefulRestartOutlastsAPauseOfItsWitness` in `consensus` is expected to fail.
