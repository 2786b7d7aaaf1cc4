# A restart loses the cancel of a job that names its tenant (GC5)

2027-01-09

**Found by** an independent tester of V1's fix.

**How it showed.** A coflow was registered with `--provisional --tenant`, and cancelled in an outage. After its agent's restart it stayed active.

**Cause.** The home looks for the token's quota only under the key with no tenant.

**Fix.** It takes the token's latest quota, whichever tenant that names. The call also [carries its token](../clients/a-block-that-failed-in-an-outage-stayed-active.md).

**Test.** `TestACancelOutlastsARestartIfItsJobNamesItsTenant`.
