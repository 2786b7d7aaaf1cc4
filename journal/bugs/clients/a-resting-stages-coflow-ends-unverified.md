# EE7: A sound Spark stage's coflow can end unverified

2027-01-09

**Found by** an independent tester.

**How it shows.** In Spark's soak, 16 of 467 coflows ended unverified, each naming a host whose agent had restarted. The faults include wiped and old disks. No result was wrong.

**Cause,** by reading. A coflow that goes unused for 5 s is sealed without `received`, and an agent that has lost its records cannot vouch for it.

**Still open;** no fix was built. Spark's events about tasks can be late or dropped, so a `received` that went by them could be false. To keep the coflow until its stage ends would hold a place for a stage that waits for cores, while the tasks on those cores wait for a place.

**Test.** Only `TestResultsUnderRandomFaults` shows it, by chance and outside CI, so it has no mark.
