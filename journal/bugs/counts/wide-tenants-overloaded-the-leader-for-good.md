# Several wide tenants overloaded the leader for good (U29)

2027-01-09

**Found by.** The author of [N73's fix](one-tenants-coflows-make-all-counts-late.md), by arithmetic.

**How it showed.** Only in a model. Twelve tenants, each within its rate, report six times what the planner can read. Its backlog grows for as long as they do.

**Cause.** Each tenant had a fixed rate, and nothing bounded their sum. An overloaded leader asked for fewer reports, but each then carried more.

**Fix.** For each second in which the longest backoff has not helped, the leader halves every tenant's rates, five times at most. For each calm second it doubles them. Leases already carry the rates, so agents of 0.3.0 follow too.
A tenant that reports little stays below even the lowest. The idle time-out allows for rows that wait so much longer.

In the model the planner is 16 s behind after 4 s, since the hosts' buckets begin full. It has caught up after 26 s, and then stays within a second. The model has the real leases, buckets and controller, and a number for the planner's speed.
The benchmark's synthetic agents keep to no rate, so the fix has not been run on processes.

**Cost.** In an overload the widest tenants' counts and completions come up to 32 times as slowly.

**Test.** `TestAnOverloadBySeveralWideTenantsEndsAndSlowsNoOtherTenant` in `coordinator`.
