# SD2: A crowd stalled after its receiver's agent restarted

2027-01-10

**Found by** the author of the work on waiting lanes, on fresh seeds: `shufflefair torture --scale 250 --transports in-place --seed 7710016`.

**How it showed.** About 2,040 coflows share a port of 100 Mbps. Host 1's agent restarts at 23.68 s, and from 24.75 s on they break `progress`. The day's other changes moved the numbers, and did not mend it.

| commit | stalls over 1 s | longest, s |
| --- | --- | --- |
| 7757ad9f | 1,130 | 1.35 |
| with the work on waiting lanes | 616 | not recorded |
| 1a1e43be | 1,078 | 1.59 |

**Cause,** as traced on the second of those. The new agent gives probes of a whole segment. They wait 0.7 s at the sender's port, and `reviewExpired` repeats each in every review. We did not trace the last commit's run, whose longest stall is worse.

T345 has the same symptom on real processes. We have not shown that it has the same cause.

**Fix.** None yet.

**Test.** `TestACrowdInPlaceMovesAfterItsReceiversAgentRestarts`, which is expected to fail. Any change to a core draws another run, so a pass alone would not show a mend.
