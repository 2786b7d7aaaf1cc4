# An idle tenant lost its cap when its host's agent stopped (ZR1, ZK12)

2027-01-10

**Found by** a tester who recorded clients under faults, and by a tester of the kernel path.

**How it showed.** An agent was killed on a host where no capped tenant had had a flow for 30 s. Such a tenant then connected, and got the whole floor, which was ten times its cap.

**Cause.** The kernel was given the lowest cap among the tenants that the gates remembered.

**Fix.** The kernel's caps come from the settings, with [a bucket for each](../../decisions/caps-at-the-floor.md#a-bucket-for-each-cap).

**Test.** `TestAnIdleTenantKeepsItsCapWhenItsAgentDies` in `agent/inplace`. Before the fix the tenant had 19% of a port under a cap of 10%.
