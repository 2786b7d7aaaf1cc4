# A new backlog's first bytes and probes filled a marked queue

2027-01-10

Status: fixed for new backlogs. All figures are simulated, at `--scale 250`.

**Found by.** `TestConnectionsInPlaceBehindSlowUndeclaredUplinks`. Seed 10000300 broke `progress` with a stall of 1.225 s, in 25 places.

**The bisect misled.** The seed passed at e1f55d49, e0aeea50, a83d6a37, e0c2c537 and 559f3bb1, and failed from b2bc9589, which turns the kernel's clock off. The trace shows no part of the clock. That commit only drew another run.

## The trace

The run has [marks](../../decisions/dscp.md), and an undeclared uplink that is halved to 15 Mbps. Host 3 is behind it.

| s | event |
| --- | --- |
| 66.65 | Host 0's agent is back from a restart, with no estimate of the uplink. |
| 66.78 | About 85 large coflows from host 3 are claimed again, so each is a new backlog. |
| 66.79 to 67.0 | Host 0 gives them 269 KB of credit, and 24 KB of probes. Of what leaves, 239 KB is marked. |
| 66.85 | Its first review probes them all, 50 ms into their backlogs. Host 3's kernel uses a probe's credit with the lane's mark, which came off only after [150 ms](behind-a-long-queue.md). |
| to 67.78 | Unmarked traffic fills the uplink, so the marked queue gets its tenth: 176 KB in a second. One probe that left at 66.86 arrives at 67.88. |
| to 67.91 | Streams from host 3 to **host 1** get no byte. These are all 25 stalls. |

Those streams live on probes of 32 bytes, over the link between the two agents. A link takes the mark of the flow whose message it carries, and is in order. So one marked message holds up all probes behind it.
That last step is inferred, since we did not log the links' marks. The stalls end as the marked queue empties, and host 0's link from host 3 was silent for 0.5 s meanwhile.

## The mend

A lane has no mark until its backlog has moved ([since narrowed](#the-mend-unmarked-every-burst)). A receiver probes a new backlog at its next review, so no timer at the sender can be early enough.

| the rule is on from | the run's longest stall, s |
| --- | --- |
| never | 1.225 |
| 66.6 s, so the run is the same until then | 0.786 |
| 66.0 s | 0.786 |
| the start | 0.765 |

**Wrong guesses.** We first suspected the requests that go as probes, and then that the probes were half of the marked queue. They were a tenth at most. Most of the gain is that each lane's first credit leaves unmarked too.
The marked bytes of that quarter of a second fell from 239 to 78 KB, and the rest drains at the uplink's rate.

**The cost** is that a large coflow's first credit shares the small ones' queue. This is `racks` on 24 hosts for 6 s, in place, with marks, on three seeds. Without `dscp` nothing changes.

| | mean CCT, ms | small p99 slowdown |
| --- | --- | --- |
| before | 160; 251; 271 | 3.88; 3.68; 3.96 |
| after | 158; 248; 272 | 3.90; 3.68; 3.67 |

**What is left.** Lanes that have moved could still fill a marked queue at once, and a link could wait in it. No run has shown that. Leaving a link unmarked while it has starved streams would end it, but a receiver samples the marked queues by those messages. It was not built.

**Test.** `TestALaneIsMarkedOnlyOnceItsBacklogHasMoved`, which fails without the rule.

## The mend unmarked every burst

A program that writes in bursts begins a new backlog with each. If the agent looked before the first byte had left, it took the mark off, and the kernel sent the whole burst before the next look.
So a prompt agent did worse than a late one. CI showed it in `TestAGrowingConnectionInPlacePassesEachQueueOfASwitch`, whose writer has a burst each 20 ms.

These are real runs, under the race detector. About 2,050 KB belong in the last queue, and the test demands 1,000.

| a lane has no mark | the last queue carried, KB | seeds with marks in the simulator's tests |
| --- | --- | --- |
| until each backlog has moved | 452 to 1,963, in 12 runs | pass |
| until it has first moved, or when it has stood still for 150 ms | 1,709 to 2,254, in 4 | 10000103 breaks `tenant_share` by 5.7 s |
| **also when a new backlog has waited for 10 ms** | 2,011 to 2,086, in 20; in 10 of them the processes were stopped for a fifth of the time | pass |

The last keeps more of the mend, since only a backlog that waits can be probed. But its pass of 10000103 may be chance. That seed has slices of 40 Mbps behind undeclared uplinks of 25, which is G83.
The flow that fell short had no mark and never stood still after 60 s, and its rate sank steadily for four minutes. We did not trace what sank it. It also passes with the rule from before this entry.

**Test.** `TestALaneThatIsWrittenInBurstsKeepsItsMark`, which fails under the first rule.

## T91's mark had rested on chance

`TestACrowdInPlaceMovesWheneverItsPortIsCut` began to pass on the same day. It had failed [by 6 ms](../../measurements/rates-in-place-with-expiring-grants.md), at some moments of the cut. We did not bisect it.
At 100 further moments, between its own, the longest stall is now 0.937 s. So it is a passing test, with little to spare.

T91 is not mended. Here 250 coflows stand beside a slice of 40%, and their port is cut to a quarter, with three seeds and moments each:

| the port after the cut, Mbps | 2.5 | 1.5 | 1 | 0.5 |
| --- | --- | --- | --- | --- |
| longest stall, s | 0.71 to 0.74 | 1.20 to 1.28 | 1.61 to 1.66 | 3.78 to 3.86 |

The third is now the marked test, `TestACrowdInPlaceMovesOnAPortThatIsCutFarBelowItsNeed`. It is too far beyond the bound for another run to pass.
