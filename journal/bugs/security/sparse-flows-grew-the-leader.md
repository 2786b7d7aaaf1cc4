# Sparse flows grew the leader (X25)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** Two million flows with IDs far apart took the leader to 800 MB in 20 s, and one tenant could reach over 3 GB.

**Cause.** The bound counted blocks of 16 flows at the cost of a dense block. A lone flow had a whole block too.

**Fix.** A lone flow now takes 16 bytes in a map, and gets a block when a neighbour comes. Each coflow is charged in bytes for its flows, ranges, retries, hosts and tallies.
A tenant may hold 512 MiB, and all together 1 GiB. Beyond either, the largest coflows of the tenant that holds most fail, with that reason. So one tenant's flood fails no other's coflow.
The same attack now takes the leader to 350 MB.

**Cost.** A tenant can have about three coflows of 16 million flows active at once, where it could have eight.

**Tests.** `TestSparseFlowsOfOneTenantAreBounded` in `test/hostile`; `TestACoflowTakesNoMoreMemoryThanItIsChargedFor` in `internal/sched/plan`.
