# A few flows kept a tenant waiting (G66)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader drew live changes of weights, slices and capacities in the simulator, to try [G51's fix](a-collapsed-share-was-paid-late.md). In one run of 230, a tenant with 400 flows got next to nothing for 1.5 s, and was 1.05 s of its share short.

**Cause.** Most of its flows had been paid far ahead. A gate forgives that only while none of the tenant's flows is due or has a turn, and those to a host that was cut off kept their turns.
It also forgives a little of each flow's surplus, so with hundreds of flows it takes over a second until any is due.

**Fix.** Once a tenant is 600 ms of its share behind, as many of its next flows are due at once as it takes to catch up.

**What was tried.** Without an exception for tenants whose peers are all graded faulty, the further turns added to the flood in `TestPromisesHoldUnderAFloodAtASlowHost`, and a tenant was 24 s short.
With it, that scenario passes on three sets of dice, at most 0.42 s short, against 0.58 s without the fix.

**Cost.** None seen. The simulator's headline figures are unchanged.

**Test.** `TestAFewFlowsKeepNoTenantFromBeingPaidOnTime` in `internal/sched/gate`.
