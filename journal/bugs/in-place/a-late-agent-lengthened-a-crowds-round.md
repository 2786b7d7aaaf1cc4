# A late agent lengthened a crowd's round (part of V2)

2027-01-09

All figures are emulated.

**Found by** a developer, in the timed tests on crowded cores.

**How it showed.** In `TestEachCoflowOfASmallCrowdMovesEachSecond`, 160 of 161 coflows stood still for over a second, though the machine never stalled for 60 ms.

**Cause.** A port's token bucket makes up for 1 ms at most. So the port lost nearly all the time that its agent waited for a core, and a round of probes that needs 0.8 s grew by as much.

**Fix.** A crowded port gives the time that its timer was late, up to 20 ms at once, to the large probes of coflows that have stood still for 600 ms. For 300 ms afterwards its capacity limit is 101.5%.
With six clusters on one core, the longest gaps were 2.0 to 3.3 s in six runs of a slightly older build without it, and 0.85, 0.87, 0.90, 1.05, 1.48 and 2.04 s with it. So such a load still breaks `progress`.

**What failed.** Without the bucket, the gate's limit of 104.9% leaves no slack for bytes that pass late. These are the links' busiest 100 ms in `TestTheTurnsOfManyCoflowsKeepToThePort`, with jumbo frames and on crowded cores:

| time is made up | % of the port |
| --- | --- |
| never | up to 104 |
| for any large probe | 104, and once in eight runs **106** |
| the same, with the window's grants held to 100% | 103 to 105 |
| the same, with 95% | 102 to 105 |
| as above. Chosen. | up to 104, in 36 runs |

With four copies of that test on three cores, 6 of 24 runs broke `progress`, and 2 of 4 without the fix.

**Cost.** Such a port can put 20 ms on the wire at once, and a slow one loses up to 3% while the lower limit holds. A port is crowded only if a segment for each coflow takes 300 ms, which at 25 Gbps is 400,000 coflows.

**Test.** `TestACrowdedPortMakesUpForALateAgent`, in virtual time. Without the fix its port carries 73%.
