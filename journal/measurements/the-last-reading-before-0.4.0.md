# The last reading before 0.4.0

2027-01-10

A model that had written none of it read every change to the product and the tests since `e609bcdd`, and `6394d559`, `9e23237d` and `c0fbe4d5`. All verdicts here are model-labelled.
It wrote the last three mends below itself, so this entry is no second reading of those.

## Random stories of claims

Reading `1f5a84ec` found nothing. So we wrote [random stories](../../internal/agent/inplace/stories_test.go) on real processes: writes, late reads, claims, releases, cancels and seals, while agents and the leader are killed or paused.
After each, `usage` must have no more than was written, and all that was read unless it says that it is a lower bound.

| build | stories | wrong | cause |
| --- | --- | --- | --- |
| `1f5a84ec`, 30 to 36 steps on the same connections | 108 | 0 | |
| the same, 40 steps, with new connections, standing claims, wiped disks and lost kernels | 100 | 4, too high | [A claim's end was not saved, or not applied.](../bugs/counts/an-aborted-claim-had-two-ends.md#the-mends-own-errors) |
| `c061fb6d` | 254 | 1, too low | [An empty batch made a book look old.](../bugs/counts/an-empty-batch-made-a-book-look-old.md) |
| `2674d8e3` | 287 | 1, too high | A cancelled claim did not wait for a promised one's flow. |
| `191c6e7a` | 130 | 1, too high | A server took a lost claim up anew at the same start. |
| with that mended | 60, and 1386 thirty times | 0 | |

No story lost a byte of an unbroken connection. Each wrong one came again in a quarter or more of its reruns, or in a forced test. A log line at each header, abort and settlement then showed its cause in minutes.

**Each few hundred stories found one more error, and the last build has had the fewest. So more probably remain.** All that we found need a fault while claims follow each other on a listed port.
The stories have two hosts and no pods. They check the ledger's total, and not whose the bytes are. A coflow's own count is not checked either.

## Other changes to the product

| commit | how it was checked | finding |
| --- | --- | --- |
| `3a4f7053`, `cancel --prefix` | On a real coordinator: like names, `*`, another tenant's, 1,300 coflows over two pages, a time-out halfway. | None. An administrator who names no tenant cancels for whichever one has that prefix, as the help says. |
| `3343ad71`, refusals' codes | Each cause that a host tests for has a code. Releases with the old text speak another protocol. | None |
| `2438ff90`, the first floor | Read; the stories restart agents with a new kernel. | In `observe` mode, an agent that dies in its first 0.7 s leaves the floor, and not free connections. That is from reading, and it left less before. |
| `1d7dffc5`, a late agent's reach | Read. It changes only what a lane asks for, and the gates still grant. | None |
| `4de8ad7f`, external caps | Read, and its two tests ran four times. | None |
| `58b7d8df`, `20ab6d62`, `9fba9e59`, `748467be`, `6394d559`, `70bd0180`, `6e2b3725`, `f83c4a79` | Read only | None |

## Changed tests

| commit | test | verdict |
| --- | --- | --- |
| `69a6887e` | least rates and longest waits in place | **Rejected.** A miss by the clock passed if cores had been stolen, with no bound on that. |
| `242e8e57` | the same | Accepted. Only the clock gives a pass, and a miss that stolen time explains is void. With three quarters of the floor, all three cases of `…NoLivingAgentKnows…` fail. A noisy machine voids some runs that once failed. |
| `9fba9e59` | `TestSilentPeersAreDialled…` | As strict. It fails without the limit on dials. |
| `1f5a84ec` | `TestFormatsArePinned`, the tests of sums | As strict |
| `3fcbf4ad` | stored releases | As strict, with one release more |
| `881eb16c` | the black-box harness | As strict |
| `204ebf9b`, `59f00b40` | the outside audit | A full run is judged as before. CI's short seed is new, and judges no rate, delay or hang. |
| `fe687d8f` | `TestAHiddenLeaderHandsOverInTime` | As strict. It no longer times the firewall's removal. |
| `9e23237d`, `c0fbe4d5` | five tests | Stricter |
| `3763f511` | four tests of `runbench` | Accepted, but looser: a void run passes if a witness has lost 100 ms, which any busy virtual machine does. A breach still fails. |
| `caaa4ec9` | `…DeposeNoLeader` | Accepted, but looser: an election just after a witnessed stall of 100 ms gets a new cluster, four at most. Any other fails at once. |
| `246bb349` | emulated kernels | Accepted. Only the guards against hangs are longer. |
| `4d48af3f` | `TestHundredsOfPooledConnectionsAllGoOn` | Accepted, but looser, and on a guessed cause. A reset or an early end still fails. |
| `4de8ad7f` | `TestACapLowersNoOtherTenantsFloor` | Accepted, but narrower than XF1 was. A user that no agent has seen still shares the lowest cap, as the manual says. |

Only the two verdicts that name a failure were proved by breaking the product. We saw no new test that should flake. The short audit is the likeliest to fail, since its races differ each time, but it then shows a real error.

## On the release's code

A third reader (a model) read the mends `2674d8e3`, `191c6e7a` and `1da094dc`, and found no fault. On `39129f08`, 288 more stories passed: 48 from each of 5000, 5100 and so on to 5500, with one connection and no long waits. So did the outside audit's story `bills` in place.
That does not show that no error is left, since the last two each took some hundreds of stories to appear.
