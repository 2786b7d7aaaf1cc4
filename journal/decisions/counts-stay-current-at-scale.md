# Counts stay current at scale

2027-01-08

Status: current

A failover may roll a count back by 1 s. Two loads made counts later than that, because each tenant's reports keep to a rate. Both were known from arithmetic and from tests of two hosts under the leases of 2,000. No run had that size, and the figures here are from those simulated tests too.

## Restarted receivers (N33)

A crowded host tells one sum for a coflow, in place of a mark for each flow. A restarted agent's sum lacks what its predecessor received, so it told every mark in every heartbeat. A rolling restart during a shuffle of millions of flows then made its count seconds late.

| option | why not |
| --- | --- |
| Bound the flows at admission | Admission does not know them. The bound would be about 400,000, and a shuffle among 2,000 hosts has four million. |
| A sum for each agent | A stream outlives its agent, so its bytes would be in two sums. Summing only the flows that begin under the new agent would pass the old test, and miss the rolling restart. |
| A sum on disk | Nothing shows that a disk is current. |
| **A subtotal of the marks that the agent has named** | |

[We had rejected the last on paper](../bugs/counts/one-tenant-could-flood-the-leader-with-marks.md#what-was-tried-for-n33), since the leader must know the members through lost reports, folded marks and failovers. The wrong guess was that checkpoints must hold them. They need not. The subtotal and the sink's other marks add up to a lower bound of all that the sink has received, which is just what a checkpoint's sum is. So membership lives in one leader's memory, from one full report to the next.

A subtotal says how many members it has. If the leader knows another number, it ignores the subtotal and asks for a full report. That one rule covers a lost report, and a member whose size was folded away before it was named. Only a mark that is still rising is named, so the asking ends.

| 40 flows, 20 rounds | marks and sums told by both hosts |
| --- | --- |
| without subtotals | 800 |
| with them | 59 |

`TestSubtotalsKeepACountExactThroughRestartsAndFailovers` checks the count to the byte through random restarts and failovers. No host of `torture` is crowded, so we also ran seeds 420 to 443 with a budget of one mark. No count was too high or too low, and the worst rollback was 0.39 s.

**What is left.** After a failover the members are named again, at the tenant's rate of about a million a second. Until then the count is late, and a second failover could roll it back by more than 1 s. Flows within one host are still told one by one.

## Many wide coflows (N111)

Each pair of a coflow and a host takes a row and a sum. The rate allows a tenant 400,000 pairs in a heartbeat.

| coflows on each of 2,000 hosts | the latest count, in heartbeats of 0.4 s |
| --- | --- |
| **200** | 0 late |
| 256, the limit on coflows that state one host | 1 |
| 400 | 2 |
| 800 | 4 |

| option | why not |
| --- | --- |
| A higher rate | [Leases expired](../bugs/counts/one-tenants-coflows-make-all-counts-late.md) at 1,200,000 pairs. |
| Hosts refuse a tenant's further coflows | It is the only hard bound, but fails flows of admitted coflows for the sake of a count. |
| Queue in the registry | A released log would replay with other admissions. |
| Take a coflow that states no hosts to be on all | A tenant would have 40 of those among 10,000 hosts. |
| **The leader refuses a registration beyond 400,000 pairs, with a time to retry** | |

A coflow counts for the hosts that it has stated, or for those that have reported it if they are more. The peak of 2,000 hosts has about 80,000 pairs among all tenants.

**What is left.** Coflows that were queued, or that state no hosts and widen only after all have been admitted, can pass the bound. Their tenant's counts are then late until some end, and it gets no more coflows meanwhile. No other tenant is affected.

## The packages

This work also moved a host's counts, acknowledgements and rates out of `host.Host`, into `counts`, `acklog` and `quota`. Three seeds of `torture` gave the same output before and after, and the golden figures did not change.
