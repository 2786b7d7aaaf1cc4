# Stages of CI under stolen time

2027-01-10

A run of CI failed in one test of `runbench`, although another run of the same code had passed. We traced that, and then looked for the next such failures.
The stages ran while a script stopped their processes, all together or one at a time, for 10 to 200 ms and 12 to 20% of the time. Their cores were shared too.

| test | failed | cause | mend |
| --- | --- | --- | --- |
| `TestAGrowingConnectionInPlacePassesEachQueueOfASwitch` | 1 of 6 with no stops, and 1 of 6 with them | **The product.** [Each burst of a paced writer lost its mark.](../in-place/first-probes-were-marked.md#the-mend-unmarked-every-burst) | The rule for marks |
| `TestHostsShareProcessesInALargeCluster`, and the three that play a workload in place | 4 of 8 would have | One stall of over 100 ms voids `progress` in a run of 1 to 3 s, and the tests demanded that it be judged. | [A witness](#void-runs) |
| Any eight tests of `test/blackbox` that start together | all, on two cores | Their clusters [never came up](#clusters-that-start-together). | One start for each two cores |
| `test/kernels/run` | both kernels, on two cores | The emulated tests had [the two minutes of native ones](#emulated-kernels). | Eight minutes in the emulator |
| `TestATenantsValidCallsOverHTTP2DeposeNoLeader` | 1 of 2 | Our script had stopped the leader for 240 ms, so its followers were right to elect. One stolen core can do the same. | [A witness](#a-leader-whose-core-was-taken) |

## Void runs

The promise excuses such a stall, and no test can prevent one. A longer run would only make the failure rarer, and a second try would hide others.
Now a run may be void only if the test's own sleeper and the kernel's count of stolen time have lost over 100 ms between them. The audit must still have had unexcused backlog, and any breach in that stands.
On a machine that loses no time, the tests demand what they did.

## Clusters that start together

Eight parallel tests end their wait in one moment, and start 48 daemons. Every connection passes a proxy in the test's process, which has the race detector and a lower priority than the agents.
Members give up on a connection after half a second, and dial again. Once the proxies are that late, handshakes that nobody waits for take all the time, and `doctor --wait 20s` finds no leader.
CI gives the stage four cores, so it had a margin of under two.

| option, on two cores | of 16 tests |
| --- | --- |
| As it was | 0 pass |
| A proxy searched `/proc` for each connection's dialler, which took 45% of the process's time. Now all that wait share one search, which takes 7%. | 0 pass. This was our first guess, and is kept for the saving. |
| Also, only one cluster starts for each two cores | 16 pass |

The profile also showed that each start of the program spent 10 of its 34 ms on regular expressions, to find the terms that its help must define. It now compares words.

## Emulated kernels

A test in place is taken to hang after two minutes, and so is a cluster's start. Under QEMU, `TestBothDirectionsAreScheduledAndCounted` took 69 and 76 s on Linux 6.12 in two runs of CI, with every core busy.
So a machine 1.6 times slower would have failed. On two cores with stops, 6.1 ran out of time in the middle of a transfer, and 6.12's verifier had not let the agents start.
These tests demand only that nothing is too fast, and that counts are right. In the emulator both guards are now four times as long. In the same conditions the tests then passed, in 55 to 175 s each.

## A leader whose core was taken

The two tests of floods blamed any election on the flood. Now [sleepers in a process of their own](tests-on-stolen-cores.md) say whether a core stalled for over 100 ms just before it. The flood cannot delay those.
If none did, the test fails at once. If one did, a new cluster has to give the proof, up to four in all. A pass still needs three seconds of flood with no election.
A leader that changed while the connections were being opened had made the old tests flood a follower. That now needs a new cluster too.
Stalls of all cores together, of up to 450 ms, caused no election in ten runs of each test. With the leader stopped for 400 ms on purpose, the test failed, unless a spinner had just taken a core.

## What did not fail

| under stops | runs |
| --- | --- |
| `runbench`, whole, with the mends of its tests | 4 |
| `blackbox`, whole, after its mend | 1 |
| `members`, `disks`, `streams`, `shaped` and `scale`, whole | 1 each |
| `hostile`, but for the test above | 2 |
| The files of `members`, `disks` (its counts) and `streams` that changed since 0.3.0 | 8, 6 and 15 |
| `TestPollingKeepsThePromises` | 4 more |
| The tests of stored releases | 5 more, and with the wall clock 3 and 45 days ahead |
| `TestPromises` in `blackbox` | 11. Two were void for `progress`, and the others' longest stalls were 0.51 to 0.68 s. |
| `TestAnUplinkIsNamedWhateverTheOperatorHasSaidOfIt` | 8. Seven took 11 to 16 s of their 120, and the first 73 s, on cores that four other runs shared. |

So few runs cannot show a failure that comes once in a hundred.
`TestPromises` once had a stall of 1.05 s, at a load of 130 to 220. That is still not traced. Its members' logs have the same bursts of abandoned handshakes as the clusters that never started, so its proxies were late too.

A stop from outside is harsher than a hypervisor in one way: the kernel's timers and TCP go on. The script that stops processes needs a session of its own, or the kernel hangs up on a stopped test when its shell ends.

**The thinnest margin that is left** is in `TestAHiddenLeaderHandsOverInTime`, in `test/disks`. Under stops its twelve handovers took 3.0 to 3.8 s, and it allows 4.5.
It used to read its clock only after `nft` had removed the firewall, which is no part of a handover. It now reads it first, with the same limit, and passed 20 runs on crowded cores.
