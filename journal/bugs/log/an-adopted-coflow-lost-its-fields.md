# M3: An adopted coflow lost fields of its registration

2027-01-09

**Found by.** An independent tester, on real processes.

**How it showed.** A home was cut off for 3 s. Its coflow had asked for an idle time-out of an hour, and failed after the cluster's. `usage` had its first bytes under no application.

**Cause.** The leader adopts a ticket that is in use and unredeemed. The redemption then brought only the name, the job, the caller and the entrances.

**Fix.** It brings the idle time-out, and from protocol 13 on also the hosts and the job's expected size. It moves the bytes that were counted meanwhile to its application.

**Test.** `TestAnAdoptedCoflowGetsAllOfItsRegistration` in `registry`.
