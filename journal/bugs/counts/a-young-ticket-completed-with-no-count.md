# A young ticket from an outage completed with no count

2027-01-09

**Found by.** `TestAHomeOutlastsRestartsOfItsAgentInAnOutage`, which failed in 4 of 50 runs on crowded cores, on builds from before and after the day's other changes.

**How it showed.** A coflow completed with a count of 0, flagged as a lower bound.

**Cause.** A ticket under half a second old was redeemed without its count. After a short outage, its seal could complete it before the new leader had heard its hosts.

**Fix.** Every ticket from before the term waits for the hosts' first reports, as older ones did. The unchanged test then passed 25 times in a row, which is weak evidence at that rate.

**Cost.** A job whose ticket is from the last half second before a new term ends a checkpoint or two later. That is a second if a host has died, and four if the leader has no witness.
