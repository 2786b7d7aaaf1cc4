# A seal before the redemption asked every host (RC4)

2027-01-09

**Found by.** An independent tester who checked a record of requests.

**How it showed.** After an outage of 5 s, 24 of 24 jobs with provisional tickets hung while an unrelated host was down. If that had only restarted, they were unverified.

**Cause.** An adopted ticket counts as working on any host. [The redemption took that back](../counts/an-adopted-block-asked-every-host.md) only if the coflow had no seal yet.

**Fix.** It now takes it out of the seal too, and the leader drops its questions to bystanders. Until then it records no bystander's doubt, unless the coflow has another or has timed out.

**Cost.** If a bystander has restarted and the ticket is never redeemed, `unverified` comes only at the idle time-out.

**Test.** `TestARedemptionNarrowsASealThatCameFirst` in `internal/coordinator/registry`, and `TestARedemptionFreesASealedCoflowFromBystanders` in `internal/sched/plan`.
