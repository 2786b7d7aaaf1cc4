# Coflows on many hosts grew the leader (X52)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** In making the list of bounds. 8,500 coflows that had touched 2,000 hosts took 3 GB of the leader.

**Cause.** A coflow's state on each host was in no bound, and nor were the ranges of acknowledged flows. And the bound was for each tenant, so forty had forty times as much.

**Fix.** Each coflow is [charged in bytes](sparse-flows-grew-the-leader.md) for all of that, and all tenants together may hold 1 GiB.

**Cost.** Beyond that, the largest coflows of the tenant that holds most fail.

**Tests.** `TestTheHostsOfATenantsCoflowsCountTowardsItsMemory` and `TestAllTenantsTogetherAreBoundedAtTheCostOfTheGreediest` in `internal/sched/plan`.
