# A busy tenant's hung job was never abandoned (N6)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A hung coflow stayed active for as long as its tenant's other jobs came in bursts on the same hosts.

**Cause.** The leader took any change in a coflow's report for activity. One field says whether the tenant is over its allowance, and that follows the other jobs.

**Fix.** Only a change in the bytes, or in the flows that are open or finished, counts. It costs nothing.

**Test.** `TestAHungJobOfABusyTenant` in `test/blackbox`.
