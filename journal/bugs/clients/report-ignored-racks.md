# `report` ignored declared racks (OG3)

2027-01-09

**Found by.** An independent tester.

**How it showed.** Coflows took 2.7 s through declared uplinks of 95 Mbps, whether observed or enforced. `report` predicted 0.73 s.

**Cause.** Its workload had no racks, so the time behind a full uplink counted as a gain.

**Fix.** The workload has the declared racks. The same case now predicts 2.64 s, and takes 2.8.

**What is left.** A workload's racks are all alike, so unequal uplinks are played with their median, as unequal hosts are. Racks that would need over 2,000 idle hosts to be equal are left out.
The report notes both.

**A regression of this fix (OJ5).** The record has only ports' totals. Another tester showed that the made-up flows of rack-local jobs crossed the uplinks, for a prediction of 14 times slower.
Flows are now paired within each rack first. That case now predicts 1.2 s, not 6.4, and takes 0.9. So OG3 is still open for a coflow that crosses both ways: its record is the same as a rack-local one's. A fix needs agents to report what crossed.
`TestFlowsWithinRacksAreNotPlayedThroughUplinks` shows OJ5, and `TestFlowsThatCrossUplinksBothWaysArePlayedThroughThem` is expected to fail.

**Test.** `TestAFlowIsPlayedThroughTheUplinksThatItCrossed`.
