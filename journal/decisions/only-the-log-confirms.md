# Only the log confirms

2027-01-09

Status: current, but for a block's `delivered`: see [No host proves that it had no connection](no-host-proves-that-it-had-no-connection.md)

## The problem

[Homes](homes.md) gave three answers ahead of the log: a ticket, by default if the coflow had no name; a seal; and `delivered`.
Independent testers showed each of them false on real processes, three times with no fault at all.

| find | what the home did not know, or lost |
| --- | --- |
| M1, Y1 | a seal or a cancel that had gone to the leader |
| M2 | an entrance or a retry that used the leader's ticket for the same coflow |
| M4 | that a job had its ticket |
| M6, O7, O8 | that the token under which it held a seal had ended |
| M7, U3 | its own record, after a kill or a reboot |

## Options

| option | result |
| --- | --- |
| Mend each case: mark relayed calls, put the home into the leader's tickets, hand over after a revocation. | Not built. Any holder of the token can cancel or seal at the leader while the home is cut off. The home sees the same history either way, so no rule of its own is right in both. |
| Make the home the only judge, and have the leader pass it every call. | Not built. A dead home would then keep its coflows from being cancelled, and its verdicts would need a replicated disk. That is a second log. |
| Sync held seals to the home's disk. | Not built. It mends M7 and a reboot, but not a lost disk, and a held seal can still conflict. |
| **Confirm nothing before the commit. A ticket comes early only on request.** | Chosen. |

The home's judge, the four messages that fed it and its held seals are deleted. The calls keep their names. A peer of protocol 12 may still send those messages, which are dropped, so its home waits for the leader too. A seal that such an agent has stored is still handed over.

Two things stay, because they confirm nothing:

- The job's word `received` frees its slot. Otherwise a connector could start only eight shuffles in an outage. At first it did so even if the agent had no room to repeat the seal, and an independent tester left 1,976 coflows active that way. Now it needs that room (`TestASealFreesItsSlotOnlyIfTheHomeWillRepeatIt`). If the agent is killed or the token ends in the same outage, and the jobs are gone, those coflows still stay active above the limit until they are abandoned.
- The agent repeats a seal or a cancel that got no answer. The job is told that the call failed, which has always meant that it may yet take effect. So memory will do.

A first guess was that only the default had to change for M4. But a program that asks for a provisional ticket and exits lost it in the same way. `Register` now returns only once the home has stored the registration.

## What it costs

No job ends during an outage any more, and one that has not asked for a provisional ticket does not start in one.
The medians below are of three runs of 200 calls, on real processes with three members on three shared cores (`BenchmarkEnding`, `BenchmarkRegister`).

| call | before | now |
| --- | --- | --- |
| a seal of two entrances, until `delivered` | 0.95 to 1.19 ms | as until `complete`, which took 3.3 to 3.9 ms |
| `Register` with no name | 0.56 to 0.61 ms | 2.7 to 3.5 ms |
| `Register` that asks for a provisional ticket | 0.56 to 0.61 ms | 0.91 to 1.19 ms |

The machine was busy with other work, and old and new did not alternate, so only the orders of magnitude count. A later run of the first row, under more load, gave 7.9 to 11.5 ms.
