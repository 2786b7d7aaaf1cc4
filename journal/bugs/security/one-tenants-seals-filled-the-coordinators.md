# One tenant's seals filled every coordinator (C7, X12)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** 4,600 coflows with seals of 4,096 ranges made each coordinator hold 3 GB.

**Cause.** Only a single seal was bounded.

**Fix.** The seals of unfinished coflows share a pool of 3 million ranges, of which a tenant may hold as many as it leaves free. The first 16 ranges of a seal are free. The leader checks before it proposes, so an older log still replays to the same state.

**Cost.** A tenant with about 380 such seals unfinished is refused further ones, with a time to retry.

**Tests.** `TestOneTenantsSealsAreBounded` in `test/members`, and `TestSealsOfOneTenantAreBounded` in `test/hostile`.
