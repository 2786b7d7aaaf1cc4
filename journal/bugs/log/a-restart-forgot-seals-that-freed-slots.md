# VB10: A restart forgot the seals that had freed slots

2027-01-09

**Found by.** An independent tester.

**How it showed.** Forty jobs ran one after the other in an outage, and their agent restarted. Afterwards 40 coflows were active under a limit of 16, and the next was queued.

**Cause.** The registrations were stored, but the seals that had freed their slots were only in memory, and needed the job's token.

**Fix.** A home stores each seal and cancel that it repeats, with one of the token's quotas, and frees a slot only then. If the token has expired, or the agent is new, it hands the call over under that quota, and releases the quota afterwards.
The leader acts for the quota's tenant only while that host has it, so a revocation ends this power too. No token is stored.

**Cost.** An agent can end a tenant's coflows for up to 11 minutes of a leader's time after the token that it was shown has expired.

**Tests.** `TestAHomeOutlastsRestartsOfItsAgentInAnOutage` and `TestAHomeEndsOnlyCoflowsOfATenantWhoseQuotaItStillHas` in `homes`.
