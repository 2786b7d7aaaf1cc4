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
| `TestACrowdGetsTheFloorWhileItsAgentIsDown` | 1 of 1, spinners; once on crowded cores | It gets 95% of the floor when quiet, and wants 90% by the wall clock. No 100 ms may exceed the floor, so lost time is gone. | the sleepers, and it runs alone |
| `TestAConnectionThatNoLivingAgentKnowsGetsTheFloor` | 1 of 28, on crowded cores | The same, in one second: a stall of 85 ms was enough. | the sleepers, and the kernel counts the bytes |
| `TestOneConnectionGetsAWideShareOfAFastPort` | once, on crowded cores | Its 4 Gbps lacked processor time, we infer. With spinners it got twice what it must. | It runs alone. |
| `TestNoConnectionStallsAcrossFailovers`, `TestStarvedConnectionsKeepMoving` | only [on crowded cores](../in-place/late-sweeps-stretched-every-rest.md); 0.41 to 0.67 s with spinners | They excused no stall of the machine, though `progress` does. | the sleepers |

## The sleepers

| option | verdict |
| --- | --- |
| Measure until one span is good. | That is a second try, and hides a rate that comes and goes. |
| The kernel's count of stolen time. | On two cores it showed 10 ms in 20 s, while a sleeper in real time lost 590. |
| The test's own sleeper, which already voids a run after 100 ms. | It sees only the core that it happens to be on, and summing its delays would excuse the test's own load. |
| **A process with a sleeper in real time on each core.** | Chosen. No agent or program can keep those waiting. The kernel can, and so can our BPF programs in it. |
| Leave out what the worst core has lost. | Too little: 3 of 14 runs on two cores still failed, before the bug above was mended. A byte needs four processes. |
| **Leave out the time in which any core stalled.** | Chosen, for stalls of over 2 ms. At the floor only those of 10 ms count, since shorter ones cost nothing there. |
| Pass a run that keeps its limit in the time that is left. | Landed first, and a second reader refused it. With 20% stolen from each of three cores, up to half the time is left out, so half as good a product would pass. |
| **Call such a run void.** | Chosen. A run passes only by the wall clock, as before. It fails if even the time that is left is too long. |

**The price.** A small miss on a noisy machine used to fail, and is now void, which Go shows as a skip. `progress` itself excuses only stalls of over 100 ms. On undisturbed cores 0 to 5% of the time is left out.

With the spinners, the first four tests then passed 20 runs each. The small crowd was over 1 s by the clock in 4 of the 16 that no long stall voided, and the crowd of units in none of 17.
With the final verdict and spinners on only two cores, none of 80 runs failed, but the crowd at the floor was void in 10 of its 20. Running four tests alone costs their stage about 30 s.

## What did not fail

| tests | disturbed by | runs |
| --- | --- | --- |
| the other timed tests in place | spinners, with stalls of up to 200 and 400 ms | 2 |
| the tests of exact counts and usage in place, under the race detector | spinners that take 10% | 5 |
| all other tests in place | stops of all processes, or of one | 1 |
| all of tunnels, `test/e2e`, and 71 packages of `race-others` | stops of all | 1 |
| the 68 tests of tunnels that are new since 9e688bcb | stops of all or one | 5 |
| the seven short tests of `external` | the same | 17 |
| `TestJSONWorksAtEveryMember`, under the race detector | spinners | 25 |
| `TestCrowdedAgentsReopenEachLinkWithOneResumedHandshake`, likewise | spinners, or one or two rivals on its one core | 10 |

The last two had failed once at a load of about 200. The first met a time-out of HTTP/2's, after its process had stood still for seconds. The second had run three times slower than usual, and its dials timed out. Neither has changed.

**One failure was the disturber's.** A client in Python printed 196,608 of a file's 300,000 bytes and exited with 0. With `PYTHONUNBUFFERED` its output is one `write` to a pipe, which a stop cuts short. The same happens with no tunnel.

Spark, Dask and Flink were not disturbed. They had passed at the load of 200.

## CI's time

`race-in-place` took 1,171 s of a run's 1,431, and outlasted every other stage by 70. A second stage now has a fifth of its tests. In a model of the runner that gains 35 s, and the rest is bound by area.

The next run passed in 1,447 s, with one more stage, and the two halves took 908 and 322 s. `kernels` then ended 45 s after all else, so it now starts before three shorter stages. That order has not been timed.
