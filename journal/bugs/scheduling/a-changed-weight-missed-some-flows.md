# A changed weight did not reach some flows (G4)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** `tenant set --weight` had no effect on a tenant's standing coflow, nor on flows that opened while there was no leader.

**Cause.** Gates learned weights only from leases, and only for the coflows that the leader named. All other flows used the weight in their ticket, which can be two weeks old.

**Fix.** A host keeps one weight for each tenant, with the version of the setup that it came from. Leases and the directory both supply it, and the newest wins. A ticket's weight counts only for a tenant that the host has not heard of.

**Cost.** A host that hears neither a coordinator nor a newer peer keeps the last weight that it knew, as it does all other settings, even if a ticket has a newer one.

**Tests.** `TestAChangedWeightHoldsAtTheFloor` and `TestAChangedWeightReachesAStandingCoflow` in `test/e2e`, and `TestAFlowHasItsTenantsNewestWeight` in `internal/sched/host`.
