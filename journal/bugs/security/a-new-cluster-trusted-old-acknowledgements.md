# A cluster that formed anew trusted the last one's acknowledgements (C2, N4)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** All coordinators lost their disks and formed a new cluster. A coflow that had opened no flow was shown complete, with another tenant's bytes. Agents that had seen a higher term ignored the new leader.

**Cause.** IDs, terms and the epoch all began again, and nothing told one life of the cluster from the next.

**Fix.** Each formation takes its epoch from the clock, and that names the life. Tickets, the directory, a leader's claim and agents' greetings carry it.
An agent that learns of another life forgets all coflows and acknowledgements before it reports, refuses the old tickets, and has no link to a peer of the other life.
Jobs hold bare IDs as well. So each member leaves a file `formed` beside its credentials, and a cluster in which any member finds one takes IDs from the clock, as a restore does.
At first only the leader looked for its own. That failed once in six runs under load: a member that is behind has left none, and may lead the next life.
Taking IDs from the clock in every life would have been simpler, but gives each cluster IDs of 15 digits from its first day. [That has since been done](../log/an-old-id-named-a-new-coflow.md).

**Cost.** Tickets are 22 characters longer, and leases and reports 7 bytes. If `formed` is lost too, or cannot be written, IDs start from 1 again: tickets and acknowledgements are still told apart, but a job's bare ID may name its tenant's new coflow.

**Tests.** `TestAClusterThatFormsAgainConfusesNoCoflowWithAnOldOne`, `TestAClusterThatFormsAgainIsObeyedByTheAgents` and `TestAClusterWithNoNotesTakesNothingOfTheLastLife` in `test/members`; `TestAFreshClusterTrustsNoOldAck` in `test/blackbox`.
