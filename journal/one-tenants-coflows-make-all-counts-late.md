# One tenant's coflows make all counts late (N73, open)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it shows.** Marks and acknowledgements keep to a rate, but a host reports a row, and if it is crowded a sum, for each coflow that has moved. The leader reads all tenants' rows in one queue, and saves all sums through one log.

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

**Why it is not mended yet.** A row also tells of open flows, so holding it back changes what a report proves of a seal, and a sum that waits makes its own count late. A lower bound on pairs would fail coflows that work today.
A fix should pace only the rows and sums that have merely grown, for each tenant.

**Test.** `TestATenantsCoflowsKeepToARate` in `sched/host` is expected to fail.
