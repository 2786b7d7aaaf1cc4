# A new idle time-out missed running coflows (C62)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** An operator raised `idle-for` from 5 s to an hour, and a running coflow was abandoned after 5 s all the same.

**Cause.** The planner was given each coflow's time-out once, at its admission.

**Fix.** It is given only a coflow's own, and takes the cluster's from each change of the setup.

**Cost.** Lowering the limit at once fails the coflows that have been idle for longer.

**Test.** `TestAChangeOfTheIdleTimeOutReachesRunningCoflows` in `internal/coordinator`.
