# Admission: what to count

2027-01-04

Status: current

Admission has to stop a flood without ever touching honest load. The two mistakes are not alike. A queued coflow waits
for a slot whatever its size, so a limit that is a little too low undoes the scheduler; one that is too high costs
only when somebody floods.

All figures are simulated (`shufflefair sim`, seed 1, one run each). In `greedy`, one tenant of weight 1 offers 4 hosts
more than they can carry, in 6,320 small coflows. "One tenant" is the first 17 s of `peak` on 400 hosts with every coflow
given to the same tenant.

| a tenant's active coflows | `greedy`, 20 hosts: the other tenants' small p99 slowdown | CPU to simulate it | `peak`, 100 hosts: small p99 | one tenant: small p99 |
| --- | --- | --- | --- | --- |
| no limit | **29.3** | 52 s | 3.27 | |
| 16 | 3.13 | 2 s | **715** | |
| 128 + hosts | 3.00 | 3 s | 3.27 | **114** |
| 512 + 4 × hosts, and 256 on any one host | 3.09 | 4 s | | 3.15 |

I expected the limit to protect only memory, and the allowance to protect the other tenants. It does both: with no limit,
some 4,700 coflows are active on four hosts, their neighbours are ten times slower at the tail, and the same work takes
seventeen times the CPU.

The first design was 128 + hosts, sized from `peak`, where the busiest of 40 tenants has a quarter of the load. It passed
both standard workloads, and that hid the mistake. A cluster with one tenant is ordinary, and there the limit fell below
honest load. Raising it would have put thousands of the flood's coflows on a few ports of a large cluster, because it
counted the wrong thing: a flood hurts by being concentrated. So the count for the whole cluster is now generous, and a
second count covers the coflows of one tenant that state the same host. A limit that an operator sets replaces both, which
saves a setting.

On real processes (emulated: `greedy`, 20 hosts, scale 250, shared machine, the leader killed at 50 s) all 6,658 coflows
completed, up to 4,240 of them at once, and no promise broke. The others' small p95 was 3.44 and their p99 38; that is the
slowest four of 325, and I did not separate the failover from a machine that was up to 97% busy.

Two weaknesses remain. Hosts are a hint, so a flooder that states none meets only the larger limit. And a tenant's queue is
strictly first in, first out, so its crowd on one host also delays its own coflows elsewhere. Letting those pass could
starve a coflow that needs two crowded hosts.

## One tenant's flood must not get another refused

There is no queue for the cluster, only one for each tenant, so a refusal can only be one's own doing. Memory is still
bounded, since only an administrator makes tenants. If the cluster's limit is the tighter one, a flood could still take
every slot and leave the others queued until they too were refused. So the last quarter of it is kept for tenants below
their weighted part, and freed slots go to whoever has least for its weight.

A refusal writes nothing. The leader runs the registry's own check before it proposes, and confirms its leadership before
it answers. In the test, 2,000 refusals and 20 registrations take under 100 log entries. Retries and mistakes go the same way.

## How long to keep an ended coflow

By time alone, a tenant that registers and cancels 10,000 a second would fill any memory. With a count for the cluster,
it would push out other tenants' results before they had read them. So: five minutes, or a tenant's own newest 10,000.

Keeping 200,000 of them had a cost that I had not foreseen. A list passed over all of them under the registry's lock, which
held up the log for 6 to 16 ms (`BenchmarkHoldUp`, shared machine), and a dashboard would do that every second. Each ended
coflow now carries the highest ID that ended before it, so a list stops once nothing older can be on its page: 0.1 to
0.2 ms. A list of a rare state, or a deep page, still passes over much of it. A snapshot holds the lock for 2.7 ms, because ended
coflows never change and only their pointers are copied.
