# Coflows stall on crowded cores (V2)

2027-01-09

**Found by.** An independent tester.

**How it shows.** Six hosts of 200 Mbps, their jobs and three coordinators share three cores, with no fault. Coflows stand still for seconds, even within one host, and claims are refused because a living agent "does not answer".

**A wrong guess.** The cause had been put down to the window that shrinks by a late agent's own queue. A build whose windows never shrink did no better. These are single runs of 20 s (emulated):

| | coflows that stood still for over 1 s | longest stall, s | jobs that failed |
| --- | --- | --- | --- |
| `2c4c4f1d` | 448 of 1,204 | 12.8 | 71 of 1,439 |
| with windows that never shrink | 483 of 1,185 | 12.8 | 85 of 1,430 |
| with `--real-time` agents | 32 of 1,090 | 2.7 | 159 of 1,349 |

So the agents mostly lack processor time. With priority they take it from the coordinators and the jobs: 553 of 832 nameless coflows then started late, against 1 of 910.

**Still open.** Two parts are mended: [a share beside probes](../in-place/a-crowds-probes-shut-out-a-share.md), and [a crowd's round](../in-place/a-late-agent-lengthened-a-crowds-round.md).
Not tried: queueing new coflows that name a starved host, a minimum that the kernel pays by itself, and letting a claim wait beyond its 3 s while the other agent is heard from.

**Test.** None. It shows only on overloaded cores, and so cannot fail reliably.
