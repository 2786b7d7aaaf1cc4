# A second reading of changed tests and four proofs

2027-01-09

A second reader, who wrote none of them, read the changes from 2c4800b1 to 81618978. No test was deleted, and golden files only gained lines.
Of the new, changed or restored tests, 27 ran 2 to 30 times each on two crowded cores, without the race detector, and none failed. So few runs cannot show a rare failure.
The others were only read, among them those of the simulator, `report`, Dask and Spark. Every new test asserts something.

| subject | verdict | why |
| --- | --- | --- |
| The upper limit of `TestReportPlaysWhatWasObserved` (58d15657) | **Rejected**, and since replaced | It is looser once the job takes over 170 ms, has no cap, and grows with the product's own slowness. One coordinator, with the failover in its own test, is sound. |
| Its replacement (81618978) | Accepted, by reading | The old 1,000 ms now count from the opening of the flow, by the clock of the test. The first failure is unexplained, and may recur. |
| The staged restore raises the epoch | **Rejected in part** | A real one does too. But VD5's test now passes with the revocation of an issuer's ID deleted, and with the old staging it fails. Tickets with no epoch still need that revocation. |
| Doubtful counts (b5ecd7ad) | **Weakens `service_rollback`** | That holds "from its first answer on". Register, seal and wait can now answer with a short count, flagged but unasked. A cancel does so for old clients too, flagged only as a lower bound. Programs' look-ups still wait. Only the cancel has a marked test. |
| The cap of 200 stops (3baa9734) | Restored; as strict | The stops and the check are the same. Their period changed, for a measured reason. It relies on TCP's timer of about 210 ms. |
| The test of the closing message; the power cut of a sound disk; U10's "after its end" | Restored | The first two have their old bodies. The third has its old check, and passes with no mark. |
| Marks removed: VF8, OB3, GF2 | Stricter | What is left of GF2, before an upgrade is finished, has no marked test. |
| The pinned ticket; the deposed leader's usage; extracted test functions | As strict or stricter | Old samples and limits are unchanged. |
| The audit keeps root's capabilities (0e64952b) | Checks as strict | As root it no longer covers agents that cannot see deaths. For other users it fails, as its guide says. |
| Proof for N30 and N32; proof for T346 | Accepted, for their marked tests | What survives is the same in both runs, and a count may not exceed what was sent. T346's assumes that connections go on with no agent, which is a choice: `progress` excuses that time. |
| Proof for A73 | **Rejected** | A success may be withheld until a leader is back, as it already is on a sick disk. No promise sets a deadline in an outage. |
| Proof for D60 | **Rejected** for its marked test | It is about higher numbers. The test asks only for different ones, and the prototype passes it. |
| Proof for VB13 | **Only a trade-off** | The host cannot tell the runs apart. But no promise makes it take a new ticket with no leader, and a visible refusal is allowed. |
| Marks of QG4, QH2 and RG2 | Need luck | Each must meet a race: in 10 tries, 100 tries, and 2 minutes. A miss fails the test. |
| Marks of OE4, E8, OJ3, RG1 and RG5 | Weak | Their symptom is a time-out, so a slow machine could hide a fix. E8's matches any bad ending. |
| `TestAGoServerThatPanicsResetsItsTunnel` | Weak | It passes if 49 of 50 panics give a clean end. |
| The power cut of a sound disk; `TestASilentHostHoldsUpOnlyTheCountsThatItMayHave` | Depend on speed | One needs syncs of under 4 ms. The other sleeps 3 s for an entry in the log. |
| Spark's new test of a resting stage | Depends on speed | It reads the last seal's flag, which the next seal overwrites about 5 s later. |
| QJ2's mark | Weak | A machine that is too slow for its 12 ms would hide a fix. |
