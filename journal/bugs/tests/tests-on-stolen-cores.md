# Tests in place on stolen cores

2027-01-10

Three runs of CI in a row each failed one test that had passed before. So we disturbed the tests on purpose, to find the next ones. All runs were on a virtual machine at a load of 130 to 220, whose host took another 1 to 10%.

There were two disturbers. One spins in real time on each of the test's cores, and takes 20% in bites of 1 to 40 ms, in every other ten seconds. Now and then it takes all cores together, for up to 95 or 200 ms.
The other stops the test's processes for 20 to 300 ms, 15% of the time.

## What failed

| test | how often | cause | mend |
| --- | --- | --- | --- |
| `TestEachCoflowOfACrowdMovesEachSecondByUnits` | over 1 s in 3 of 7 runs, spinners | [a bug](../in-place/unit-probes-had-no-slack.md) | the product |
| `TestEachCoflowOfASmallCrowdMovesEachSecond` | over 1 s in 3 of 7, spinners | A round takes 0.81 s, and could take no less than 0.70. A port cannot make up for a long bite. | the sleepers, and it runs alone |
| `TestACrowdGetsTheFloorWhileItsAgentIsDown` | 1 of 1, spinners; once on crowded cores | It gets 95% of the floor when quiet, and wants 90% by the wall clock. No 100 ms may exceed the floor, so lost time is gone. | the sleepers |
| `TestAConnectionThatNoLivingAgentKnowsGetsTheFloor` | 1 of 28, on crowded cores | The same, in one second: a stall of 85 ms was enough. | the sleepers, and the kernel counts the bytes |
| `TestNoConnectionStallsAcrossFailovers`, `TestStarvedConnectionsKeepMoving` | only [on crowded cores](../in-place/late-sweeps-stretched-every-rest.md); 0.41 to 0.67 s with spinners | They excused no stall of the machine, though `progress` does. | the sleepers |

## The sleepers

| option | verdict |
| --- | --- |
| Measure until one span is good. | That is a second try, and hides a rate that comes and goes. |
| The kernel's count of stolen time. | On two cores it showed 10 ms in 20 s, while a sleeper in real time lost 590. |
| The test's own sleeper, which already voids a run after 100 ms. | It sees only the core that it happens to be on, and summing its delays would excuse the test's own load. |
| **A process with a sleeper in real time on each core.** | Chosen. No agent or program can keep those waiting. |
| Leave out what the worst core has lost. | Too little: 3 of 14 runs on two cores still failed, before the bug above was mended. A byte needs four processes. |
| **Leave out the time in which any core stalled.** | Chosen, for stalls of over 2 ms. At the floor only those of 10 ms count, since shorter ones cost nothing there. |

**The price.** The limits are the same, and on an undisturbed machine 0 to 5% of the time is left out. But with 20% stolen from each of three cores it is up to half, and such a run would pass a product that is half as good.
`progress` itself excuses only stalls of over 100 ms, so on such a machine these tests now ask for less than it does. The audits are unchanged. The mark of T91 still goes by the wall clock, or stolen time could make it pass.
