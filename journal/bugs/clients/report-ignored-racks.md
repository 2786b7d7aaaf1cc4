# `report` ignored declared racks (OG3)

2027-01-09

**Found by.** An independent tester.

**How it showed.** Coflows took 2.7 s through declared uplinks of 95 Mbps, whether observed or enforced. `report` predicted 0.73 s.

**Cause.** Its workload had no racks, so the time behind a full uplink counted as a gain.

**Fix.** The workload has the declared racks. The same case now predicts 2.64 s, and takes 2.8.

**What is left.** A workload's racks are all alike, so unequal uplinks are played with their median, as unequal hosts are. Racks that would need over 2,000 idle hosts to be equal are left out.
The report notes both.

**A regression of this fix (OJ5).** The record has only ports' totals. Another tester showed that the made-up flows of rack-local jobs crossed the uplinks, for a prediction of 14 times slower.
Pairing flows within each rack first made that case predict 1.2 s, not 6.4, where it takes 0.9. But a coflow that crosses both ways then had the same record as a rack-local one, and was played in 250 ms for 1,000.

**The rest.** No guess from ports' totals can tell those two apart, so each row of a report now says how many of its bytes have crossed. The column is zero, and costs nothing, where no rack is declared.
A port's other bytes are paired within its rack. What is left is paired across racks, by the swap that already kept a host from sending to itself. On four generated workloads of 32 hosts, each uplink then carries exactly the real bytes.

**Tests.** `TestAFlowIsPlayedThroughTheUplinksThatItCrossed`, `TestFlowsWithinRacksAreNotPlayedThroughUplinks`, `TestFlowsThatCrossUplinksBothWaysArePlayedThroughThem`, `TestMadeUpFlowsLoadEveryUplinkAsTheRealOnesDid`, and on real processes `TestTheRecordSaysWhichBytesHaveCrossedAnUplink`.
