# Idle tenants shrank a busy one's windows (RF6)

2027-01-09

**Found by.** An independent tester of [RE1's fix](a-tenants-resting-readers-shrank-anothers-window.md), which caused it.

**How it showed.** Beside 38 tenants with one idle tunnel each, a tenant with 24 to 40 resting readers got 14 to 19 Mbps of the 50 that it was due. Before that fix it got 91.

**Cause.** The budget was divided among all tenants that had a tunnel, so most of it went to those who had no use for it.

**Fix.** A flow gets its part by flows, as it did before, unless its part by tenants is larger. The second division is of half as much, so all parts together are at most 36 MB.

**Test.** `TestIdleTenantsShrinkAWindowNoMoreThanIdleFlowsDo`.
