# A last reading of the mends

2027-01-10

This is a model's reading, by one that wrote none of the changes. It covers the commits from `2860ff23` to `9fa704a8`, which [two](a-second-reading-of-endings-and-counts.md) [earlier](a-second-reader-of-the-agents-and-clients.md) readings left out or made themselves. It adds the tests of `explain`, the slowdown and `report`, and the benchmarks' changed checks.
Its own four mends and its marked test have had no further reader.

## Rejected checks

| check | why | now |
| --- | --- | --- |
| `TestLateCountsAreBoundedAndTheLikelyOnesStay` | Its fillers were changed so that they settle, and never become late counts. No test of counts in its package reached the bound any more. | Mended. `TestTheOldestLateCountsAreCutShortAndTheirHostsAreToldSo` reaches it. |
| The Spark rig's limit became 15 minutes plus the time of the faults. | Nothing else bounds a job, so the soak of 10 minutes gave a hung one 10 more. | Mended. That soak has 15 minutes again. Its four runs passed under the looser limit, but each within 691 s. |
| `TestNoOtherUserCanTakeADeadAgentsPort` came to hold the port itself, and lost its mark. | U22 is still open where nothing holds the port. | Mended. The former test is back, marked, beside the new one. |

One earlier rejection stands. Seed 3320114 passed in `9e688bcb` and is now marked, and its twin lacks a fault.

## Accepted checks

| check | verdict |
| --- | --- |
| A reboot after the last read demands unverified, with its doubt. | As strict. It was changed after a failure, and no agent can know more. |
| The engines' giant registers with an entrance. | As strict. The rule demands it, and no assertion changed. |
| A second caller connects before the first one's seal. | Changed after a failure. The first seal closes a coflow to new connections, so the old order was wrong. Its assertions are the same. |
| The outside audit lets a term of under 3 s withhold counts. | Changed after a failure. Looser as far as the promise demands, since a new leader has heard nobody. |
| `AUDIT_JOBS` | The default is unchanged. A pass at a fifth of the load is no pass of the full one, which failed on crowded cores. |
| A stored, sealed coflow of connections may have ended by its rule. | Changed after a failure. Looser only as the rule demands. With a delay of 8 s just those coflows had ended, and their endings are still checked afterwards. |
| T47's test of either outcome became two tests of one each. | Stricter. The one that carries a connection passes by `single_user`. |
| A forward that outlasts a restart lacks only the word. Python's test of a bare read hands no descriptor out. | As strict. A new test has the other case. |
| Seed 7586016 is newly marked, as SH1. | It was in no test before. We did not run it. |
| The marks of N113 and RY1 are gone, and the planner's harness saves its checkpoints. | As strict. |
| The five checks that an earlier reading made able to fail. | Stricter. The duplicate's abort waits 9 s and not 20, as far as an unnamed retry is awaited. |
| `explain`'s rivals have bytes, and the slowdown goes by measured waits. | As strict. They demand the same figures. |
| Go jobs with TLS or a discarded frame no longer demand `complete` without the word. | As strict. Each demands success and unverified without it, and `complete` with it. |
| The load samples every 10 ms among any number of hosts. | Stricter. |
| The load's job of tunnels seals after its readers end. | Looser, since only then has it the word. The simulator and the outside audit still seal while connections run. |
| The control benchmark leaves out withheld counts, and answers that were the old leader's. | Looser as the promise allows. It reports how many were withheld, and does not check why. |
| The load waits 5 minutes, and not 30 s, for a silent host before it closes its connections. | It changes no check, but may hide T360's symptom. T360 stays open. |

The simulator's `isExpectedToBreak` matches any list that has the named promise, so its marks can hide a further breach. That is not mended.

## The proof of reopening

[It](../decisions/a-count-settles.md#reopening) is accepted for counts that settle by its rule. A count settles only after a report that names a later lease, and a host that has missed a lease repeats its row in that report. So no host that was counted can be told to bill.
The random test loses messages only in whole spans. We ran 160 more seeds that lose 10 to 85% of single leases and reports, with no restarts. The ledger was never below what was delivered, or above what was sent. That test has only streams, and looks only at the sum of all coflows.

| find | now |
| --- | --- |
| **A byte was billed twice** if a count was cut short for want of room, and the lease that said so followed a lost one. | Mended, with `TestACountThatIsCutShortAfterALostLeaseBillsNoByteTwice`, which failed first. |
| [A forgotten coflow cuts off the connections of hosts that had left before it](../bugs/tunnels/a-forgotten-coflow-cuts-off-its-connections.md) (RL1). | Open, with a marked test. |
| [The bill of a connection that is claimed and released is short](../bugs/counts/a-restart-lost-unclaimed-usage.md) (RL3), by 81 KB of 40 MB. | Its author has since made it one rule. Our load then gave the exact bytes twice, also with the server's agent killed, and so did 50 claims of small messages. Kills of the opener's agent still lost 6 to 8 MB of 40. |

We found no lost byte, false `complete`, hang or hole in the other changes, by reading alone. The socket unit has never run under systemd.

## Wrong answers that stay open

| ID | what is wrong | marked test |
| --- | --- | --- |
| LT1 | `usage` lacks a late retry whose receiver restarts unheard. If its disk lacks the retry too, the count passes for exact. | yes |
| OU2 | A cancel in place leaves a flagged count and `usage` some kilobytes short. | no |
| RL2 | A block can give the word for a download of TLS whose handshake it cannot see. This is by reading. | no |
| RL3 | `usage` lacks unclaimed bytes around a kill of the opener's agent. | no |
| LT2 | Seed 9131004 in place breaks `service_rollback`. It is not traced. | no |
| N30 and its kin | A flagged count lacks bytes of which no record survives. | The tests demand the flag. |

## The documents

The known issues lacked LT1, LT2, SH1 and RL2. P141, P107, P142, P66, P65 and P96 claimed more than the product does, and the changelog lacked three steps of the upgrade. All are mended.
