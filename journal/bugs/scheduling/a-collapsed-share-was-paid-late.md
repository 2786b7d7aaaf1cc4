# A share that had collapsed was paid late (G51)

2027-01-05

**Found by.** The simulator's `torture`.

**How it showed.** In seed 803086 of `torture --scale 250`, a rival's weight rose to 1,000. Some seconds later a tenant with 16 flows got next to nothing for 1.7 s, and was 1.16 s of its share short.

**Cause.** All of its flows had been paid ahead at once. A gate forgives that when the tenant is behind, but only beyond a tolerance, which it took from what the share had lately been. That figure needs seconds to fall by a factor of a thousand.

**Fix.** The tolerance follows the present share. No more is forgiven than the tenant is behind, as before.

**Cost.** None seen. The simulator's headline figures are unchanged.

**Test.** `TestATenantWhoseShareHasCollapsedIsPaidOnTime` in `internal/sched/gate`.
