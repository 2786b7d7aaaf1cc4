# Committed before it starts

2027-01-09

Status: superseded by [only the job's word](only-the-jobs-word.md)

## The problem

K61, D121 and C113 each gave a false `complete`, and [we had called them limits](no-switch-for-a-right-answer.md). They have one cause. Something that changes a verdict could start with nothing but a ticket, and the leader took a host's silence to mean that nothing had.

The rule is now: **whatever can change a verdict is committed before it starts, or else the verdict hears from every host.**

## Entrances (K61)

| option | result |
| --- | --- |
| Every seal of a coflow with an entrance asks every host. | Not built. One dead bystander would hold every block for its idle time-out. |
| Every host but the first commits itself. | Not built alone. In an outage every new executor's fetch would fail, and with it running Spark stages. |
| Take any `/v1/register` without `caller` for one whose ticket works anywhere. | Not built. Old connectors would need no change, but a plain program that names its hosts would become unverified by any bystander's restart. |
| **The ticket lists its entrances, and other hosts commit themselves. A job may ask for a ticket that works anywhere, and its seal then asks every host unless it vouches.** | Chosen. The connectors vouch, so they pay nothing. |

A seal with `received` ignores even a named host that is silent. So asking more hosts could not change it.

A ticket may have 360 characters, which released programs check. That leaves 14 bytes, so it lists the first 7 to 14 entrances. The others ask the leader, which needs no commit for them.
The released byte "has an entrance" now means "any host", so an agent of protocol 12 takes a new ticket for a plain one, and asks too.
The log holds "any host" as one more entrance. Protocol 12 cannot: see [Verdicts in an unfinished upgrade](verdicts-in-an-unfinished-upgrade.md). An adopted ticket counts as working anywhere until its redemption, since its ID does not tell.

## Restores (D121)

| option | result |
| --- | --- |
| A revived coflow never completes. | Built first, since it is the simplest. `TestTheRunbookUnderOpenFlows` and `TestALoneMachineThatIsPutBackWholeIsNamedAndRecovered` failed: a cluster that has only streams would lose every running job to a `recover`. |
| Ask every host for its tallies. | Not enough. An agent forgets those of a coflow that ended in the lost history, but for its last 1,024 losses. |
| **Ask every host. Each agent must have run since the ticket, never have been an entrance, and have seen no host leave.** | Chosen. It is one bit in a report, and the saved list of 1,024 coflows is gone. |

The last condition is for a host that joined after the backup, which the restored log cannot ask. It is missed only if no remaining agent ever heard of that host.

## Retries (C113)

This part is narrowed by [Which retries need a leader](which-retries-need-a-leader.md).

A reader gets nothing of a retry until the log has that retry, or the coflow's end. `Receive` returns only then. We had [argued](what-only-the-job-knows.md) that holding a retry back changes nothing for the job. That was so only because `Receive` returned at once.

The log need not refuse a completion. A leader that has proposed one lets no retry begin, so the two are ordered. The withdrawal of a completion is gone.

Simulated `peak` on 20 hosts, in which one flow in 200 is retried:

| | small p99 slowdown |
| --- | --- |
| before | 2.49 |
| the retry waits for the next checkpoint | 4.75 |
| **the leader proposes it at once** | **2.60** |

A retry cannot begin in an outage. The simulator's first runs therefore broke `progress`, since its audit took a listener to be reading as soon as the sender had opened. A task has no reader until `Receive` or `Accept` returns, so for a retry the audit now counts from there.
