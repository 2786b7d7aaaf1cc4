# A late agent lengthened a crowd's round

2027-01-09

**Found by** a developer, in the timed tests on crowded cores.

**How it showed.** In `TestEachCoflowOfASmallCrowdMovesEachSecond`, 160 of 161 coflows stood still for over a second, though the machine never stalled for 60 ms.

**Cause.** A port's token bucket makes up for 1 ms at most. So the port lost nearly all the time that its agent waited for a core, and a round of probes that needs 0.8 s grew by as much.

**Fix.** A crowded port gives its large probes the time that its timer was late, up to 20 ms at once. The windows of 100 ms bound them as before.
Run side by side, twice, with half of the cores' time stolen, the longest gaps were 1.23 and 1.24 s without it, and 0.98 and 0.99 s with it (emulated).

**Cost.** Such a port can put 20 ms on the wire at once. A port is crowded only if a segment for each coflow takes 300 ms, which at 25 Gbps is 400,000 coflows.

**Test.** `TestACrowdedPortMakesUpForALateAgent`, in virtual time. Without the fix its port carries 73%.
