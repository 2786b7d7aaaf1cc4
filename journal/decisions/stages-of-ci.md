# One launcher, stages side by side, and marks that always show their bugs

2027-01-08

Status: current

Four full runs of CI in a row had each failed one test. Three failures were deadlines missed on crowded cores. The fourth, A191, could not be explained, because its log was thrown away.
Five stages ran in turn, so the first failure hid the rest. Thirty marks of known bugs passed whether or not the bug showed.

All figures are of real processes, in single runs, on pinned cores of a virtual machine whose other cores were busy.

## One launcher

Five packages started real clusters, each in its own way, and some drew addresses or ports at random. All but the outside audit now use `lab/cluster`.
The audit keeps its own launcher, so that it shares no code with what it judges.

| how to keep clusters apart | verdict |
| --- | --- |
| find a free port | Another test can take it before the node binds it, or while the node is down, which fault tests cause all the time. |
| a network namespace for each | `make test` must work for a user who may make none. |
| **reserve a block of 127/8** | The claim is an abstract Unix socket. It holds between users and checkouts, and dies with its process. |

A failed test now keeps every node's log. Porting `members`, `disks`, `blackbox`, `scale` and `hostile` removed 794 lines and added 229, and the launcher grew by 609. So it saved no lines: the gain is in the addresses and the logs.

## Stages

`tools/stages` runs the lines of `test/stages` side by side, each pinned to cores of its own, and a failure stops nothing. Compiling comes first, since a linker beside a timed test looks like a stall.
The quick tests still run twice, with and without the race detector, but no longer in turn.

| stage, alone on three cores | commit | wall, s |
| --- | --- | --- |
| members | `b7ea2a78` | 379, of which two backups of large registries take 191 |
| hostile | `193c0123` | 336 |
| disks | `b7ea2a78` | 291 |
| streams | `b7ea2a78` | 221 |
| shaped | `b7ea2a78` | 73 |
| scale | `b7ea2a78` | 72 |

A191 did not return. Each new check caught a planted fault: a renumbered protobuf field, an added BPF program, an unused import in a Python test, an untyped Python function, a raw type in Java, and a Java file outside Maven's tree.
Trying them also showed that mypy failed on the clean tree, and that `make test-stress` used a variable that was gone.

## `make test` on two cores

Both runs were an ordinary user's, from a cold build cache. Both had failures, since the rule for completion was being replaced.

| | wall, s | processor, s |
| --- | --- | --- |
| with the linters, which took 185 s; a panic cut the tunnels' tests short | 512 | 785 |
| `c7808299`, without them; two failing cases waited 120 s | 532 | 839 |

The linters moved to `make lint`, also because one stray blank line had kept every test from running.

We had guessed that sleeps were the cost. But the two cores were busy for over three quarters of both runs. We went through the sleeps of the slowest packages. Most are windows of measurement, the length of a fault, or a deadline
that the documents give, and waiting for the event would loosen those. Others wait for one agent to hear another, which nothing outside shows. Three had an event, and now wait for it.

## What bounds the time

One run on 32 cores took 853 s: 20 to install, 26 to compile, and 807 for the tests. We had looked for a critical path, but the bound is area. The stages' cores times their seconds, spread over the machine, come to 738 s.
Most stages of real clusters use 13 to 45% of their cores, and that slack is what their deadlines rely on.

| change | gain |
| --- | --- |
| **Nodes no longer sleep as they exit.** The race detector does so for a second, which a cluster paid twice. | Four tests in place, under the detector on two cores: from 36.3 to 27.3 s. |
| **Fifteen tests in place share the three testbeds,** where each had them to itself. | The same four: from 27.3 to 24.4 s. |
| **The simulator's long scenarios run side by side.** | Not measured. The stage used 930 of 1,260 core-seconds. |
| **Each check installs its own tools.** | Compiling starts up to 20 s earlier. |
| another order of the stages | Under 10 s, in a search over a model of the runner with times that vary by an eighth. Not adopted. |
| two JVMs for the Spark plugin's unit tests | At most 20 s of one stage. One test timed out in the only try, on crowded cores. Not adopted. |

`make test` at `81cdceb4` took 520 s on two cores, as root, with a partly warm build cache, and passed. It used 851 s of processor time, so no order of packages brings it below 425 s, and the two audited packages must have 103 s to themselves.
The largest parts are 131 s of processor time in place, 110 for tunnels and 85 for the simulator. Profiles of samples showed no waste, except that loading the BPF programs is 41% of a short test in place.

## Each test once

Three later runs took 889, 901 and 870 s. A model of the runner, given their stages' times, reproduces those to within a second, so we used it to choose.

| change | gain |
| --- | --- |
| **CI no longer runs `make test`,** all of whose tests are in other stages. | In the model: 836, 844 and 807 s. The price is that most quick tests now run in CI only under the race detector, and that nothing there tries the recipe itself. |
| **`sched/host` and `consensus` run without the race detector.** Neither they nor their tests start a goroutine. | They had taken 515 and 168 s of a stage whose cores were three quarters full. Their new stage fits a gap. The gain is not measured. |
| **The network of `sched/host`'s tests reuses its list of packets.** A quarter of one test's profile was that list's growth, and more its garbage. | The package went from 74 to 25 s, but the first run was serial and shared its cores. |
| **Seven tests are now `Long`,** as the rule for that asks: five of the simulator, one of consensus and one of tunnels. | About 55 s of processor time in `make test`. |
| another order | Under 10 s again. Not adopted. |

The two halves of `make test` then took 370 and 103 s on two cores, as root, with packages compiled already. They were run apart, since one test failed in the first, by a bug that a later commit mended.

## With `make test` again

`f8181492` put that stage back, since it is the README's command. A run then took 899 s: 4 to install, 55 for the first phase, and 840 for the tests, whose area is 792 s.

| change | gain |
| --- | --- |
| **Three stages change places.** | In the model, that run's tests take 807 s and not 841. With times that vary by 3%, they take 815 s on average, and not 828. |
| the best order that annealing found | 811 s on average. Not adopted, since it gives nearly every timed stage new neighbours. |
| **The release's four binaries are built side by side,** while the tools of `deploy` install. | At most 22 s, by which that stage outlasted the rest of its phase. Not measured. |
| sharding | None, since it leaves the area as it is. |

That comes to about 855 s, and misses the aim of 840. Only fewer cores for some stage, or leaving `make test` out, would lower the area.

## Marks

| bug | what was done | it showed in |
| --- | --- | --- |
| N82 | The ticket is tried until the agent has heard of the jump, and not once after 2 s. | 5 runs of 5 |
| A89 | Under the race detector there are 32 hosts, and not 20. | 5 of 5, without the detector |
| X100 | 500 connections, and not 50. A second test shows that the flood loses no coflow. | 3 of 3 |
| X89 | Unchanged, at first. | 2 of 3 |
| | 2,500 connections, and not 1,000. The peak did not grow. | 3 of 4 |
| | **The flood is repeated, up to twelve times.** | 6 of 6, by the second at the latest |

A first draft turned X89 and T155 into passing tests, by raising one's bound to 2,000 MB and halving the other's share. We dropped it: both can be mended, so it only hid them.

G34, G35 and A73 are limits that no system could lift, and their tests now demand what the documents specify. That showed that G34 costs a tenant 10.3 s of its share, where the documents said 6.

## Stolen cores

On 2027-01-09 the machine's host took 38 to 54% of its cores' time for over an hour. After 19 minutes only 2 of 18 stages had ended, and about ten tests had failed, nearly all of rates.
We traced two. In one, an agent rightly called itself short of processor time, and `70aa5d5f` failed alike, twice. In the other, `explain` rightly said so.

| option | outcome |
| --- | --- |
| A stage waits until its cores are its own | Built in `0715ff59`, after one measurement beside other load had seemed to rule out a quota. An idle machine always passed the probe, so six stages started together, and lost 44%. |
| Looser limits, or a second try | Either would hide real breaches. |
| **Use only the cores that the host carries** | Chosen. Spinning on 32, 24, 16 and 8 cores lost 54, 24, 6 and 1%, so the machine had about 16. The runner drops cores until under a tenth is stolen, but keeps half. No test changes, and none is skipped or repeated. |

A whole machine pays one second, and half a machine takes about twice as long. The first trace also showed a bug: a starved receiver is graded like a frozen one, so the frozen one's tenant keeps its part of the slice (G63 is of that kind).

## Light neighbours

A run on 16 such cores took 2,939 s, and eight tests failed. All ran beside Spark, the simulator or the race detector's largest stages. The stages at the end, which had light neighbours, passed.
So the stages in virtual time, which fill any cores that they get and mind no stall, now run while the rest compiles. The heavy stages go next, and the timed ones last.
`test/e2e` has a stage of its own: it had kept eight cores for 823 s, and shared them with four other packages. `runbench` runs two clusters at once, since three left its four cores 96% busy.

## The first phase

On 2027-01-10 a run took 1,611 s: 461 for the first phase, and 1,150 for the rest, whose area is 1,080. The simulator's stage lasted that whole phase, but its 7,318 s of processor time are only 229 s of 32 cores.
We ran each of its tests for up to 40 s of processor time. About 20 tests have single runs of 30 s or more, and the one that we let finish took 158. Go starts subtests last, so most of those runs began behind hundreds of short ones.

| change | gain |
| --- | --- |
| **The long runs have a stage of their own, and the short ones yield to them.** One pattern selects the first and is skipped by the second, so each test still runs once. | At most about 120 s, by the area. |
| **Nineteen tests in place share the three testbeds.** The stage spent 638 of 1,263 s on one test after another, many of which had only two clusters. | Four cores for that time count an eighth as much in the whole run. |
| **`kernels` starts before two shorter stages.** | 5 s in the model. |
| `timed-in-place` earlier | 16 s in the model. Not adopted: it would run beside Spark. |
| a lazier garbage collector for the simulator | None: 3.78 against 3.74 s of processor time, in two scripts. |
| the simulator at the lowest priority, beside the other stages | Not tried. It would use their idle half, which is the slack that their deadlines rely on. |
