# `report` ignored declared racks (OG3)

2027-01-09

**Found by.** An independent tester.

**How it showed.** Coflows took 2.7 s through declared uplinks of 95 Mbps, whether observed or enforced. `report` predicted 0.73 s.

**Cause.** Its workload had no racks, so the time behind a full uplink counted as a gain.

**Fix.** The workload has the declared racks. The same case now predicts 2.64 s, and takes 2.8.

**What is left.** A workload's racks are all alike, so unequal uplinks are played with their median, as unequal hosts are. Racks that would need over 2,000 idle hosts to be equal are left out.
The record does not say which bytes crossed an uplink, so made-up flows can cross more often than the real ones did. The report notes each of these.

**Test.** `TestAFlowIsPlayedThroughTheUplinksThatItCrossed`.
