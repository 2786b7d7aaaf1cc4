# One tenant's coflows made all counts late (N73; N111 is left)

2027-01-06

**Found by.** Not recorded. It was left over from [N71's fix](one-tenant-could-flood-the-leader-with-marks.md).

**How it showed.** With very many wide coflows of one tenant, all counts were saved late and leases expired.

We gave `bench control --agents 200 --coflows 0` long-lived coflows of one tenant, each with a flow from every host to the next. That lifts the limits of admission, to stand for the pairs that a larger cluster allows.
Emulated, once each, with the coordinators and the load together on three cores:

| pairs of a coflow and a host | p99 age of saved counts | leases expired |
| --- | --- | --- |
| 50,000 | 472 ms | 0 |
| 200,000 | 511 ms | 0 |
| 400,000 | 800 ms | 0 |
| 1,200,000 | 1,827 ms | 722 |

From the second row on the load itself ran late, so a leader with cores of its own bears more. Among 2,000 hosts, a tenant's 512 MiB left it 478 such coflows, which is 956,000 pairs.
For those the planner alone took 1.6 cores, and its checkpoints had 2.4 million sums a second. We have not run that with a real log.

**Cause.** Marks and acknowledgements kept to a rate, but a host reported a row, and if it was crowded a sum, for each coflow that had moved. The leader reads all tenants' rows in one queue, and saves all sums through one log.

**Fix.** A tenant's rows, its sums and an agent's own tallies share a third bucket, at twice the rate of its acknowledgements. That is two million a second in the cluster, and under four million with what busy hosts are given on top.
The second and third rows of the table had about those rates, and no lease expired there. The benchmark's synthetic agents do not pace themselves, so we have not measured the fix with it.
Beyond the rate a tenant's coflows take turns, the longest waiting first. Among 2,000 hosts, 200 of them fit each heartbeat on every host at once, where an equal part of 3,000 coflows is 75.

Our first plan was to pace only the rows that had merely grown. That would not do: a trickle also changes a row's backlog, and a tenant can open and close flows, ports and connections at will. But those rows decide when a coflow may complete.
So a row waits only while the last one that the leader got keeps the coflow from completing. Otherwise it goes at once and says `Held`, which lets the following ones wait. A tenant gets one such row for each turn, and a coflow's first.
Losses, other agents' tallies and full reports do not wait, nor does anything under a central baseline policy. The leader puts off abandoning a coflow by up to 10 s while one of its rows may be waiting.

**Cost.** No format has changed, and a tenant within its rate loses nothing. One beyond it has late counts (N111), and its coflows are demoted by the leader and complete up to two turns later.
If a host dies for good while a coflow of tunnels waits for its turn there, that coflow is abandoned, as if the host had died that much sooner.
The rate is each tenant's own, so several such tenants at once can still overload the leader.

**Test.** `TestATenantsCoflowsKeepToARate`, `TestOnlyATenantBeyondItsRateHasLateCounts` and `TestEventsKeepToTheRateAndNoCoflowLooksOverTooSoon` in `sched/host`, and `TestARowThatWaitsForItsTurnAbandonsNoCoflow` in `sched/plan`.
`TestATenantBeyondItsRateHasCurrentCounts` shows N111, and is expected to fail. No seed of `torture` reaches the rate, so we also ran 30 with a build that gave no turn in half of all reports. No promise broke.
