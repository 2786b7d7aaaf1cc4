# Five more ways to a complete coflow with a loss (T100 to T104, N50, N51)

2027-01-05

An independent reader attacked [the ledger in memory](a-lost-disk-hid-a-lost-connection.md) and [the fixes of T71 and T72](two-more-complete-coflows-with-a-loss.md).
T101, T103 and T104 showed on real processes, as a coflow that completed. T100 and T102 showed as an agent that vouched for a ledger with a gap.

| ID | cause | fix | tests |
| --- | --- | --- | --- |
| T100 | A cleaner of temporary files removed the survivor's findings, and left the ledger. The next agent took that to mean that no pool had been open. | A ledger without that file is incomplete. | `agent`: `TestWhichLedgersAnAgentTrusts` |
| T101 | A coflow was dated from when the planner heard of its commit. A provisional ticket works before that, so a reboot during a slow commit seemed older than the coflow. | The leader notes when it gave out each ticket, and dates the coflow from then. | `tunnel`: `TestARebootWhileARegistrationCommitsHidesNoLostUpload`; `plan`: `TestARecordMustBeOlderThanATicketWhoseCommitWasSlow` |
| T102 | A ledger's path depends on the socket and on the credentials. An agent that ran from a copy of its directory, and then from the original again, found an old ledger that suited its old disk. | Each ledger bears its host's mark. An agent that finds another with that mark removes it, and doubts its own. | `agent`: `TestAnAgentThatReturnsToItsOldPlaceDoubtsTheLedgerThere` |
| T103 | The first leader of a cluster that had been formed anew vouched for blank agents. But a host of the earlier life takes connections before any leader of the new one has heard it. | Only the first leader of the first life vouches. | `tunnel`: `TestTheFirstLeaderOfANewLifeVouchesForNoHostOfTheLast` |
| T104 | One caller's `accept_broken` reached the agents of those who share its name. They stopped waiting for a late answer in place. | A host hears that word only once it holds for that host. | `inplace`: `TestAnotherCallersWordEndsNoWaitForALateAnswer` |
| N50 | Any user could take the name of the agent's directory in `/dev/shm`. Each restart then failed every tenant's coflows on that host. | The agent makes one with a random name, and finds it again by its owner. | `agent`: `TestAPrivateDirectoryIsFoundAgain` |
| N51 | So did a socket's directory with the setgid bit, which the agent's own directory inherited. | Only the permissions count. | the same |

**Cost.** In a cluster that was formed anew, a host with no trace of an earlier agent fails the older coflows that depend on it, as after a reboot. So does an agent whose socket or credentials have moved, once.

**What remains.** T105 and N52 are in the [README](../README.md#known-issues). Seed 840029 of `torture --scale 250` showed N52: a host rebooted, and then heard no lease for a minute, while leaders came and went.

**What was tried for A18.** A graceful stop before the reboot proves nothing, since another agent may have run after it, unheard, and the disk may be from before that one.
The log could say which hosts have become a coflow's entrances, before their first port opens. But then no tunnel could open while the coordinators are down.
