# A block was told delivered while only its host's memory had the seal (K202)

2027-01-10

**Found by.** The outside audit saw it once, and a tester of reboots and long cuts repeated it.

**How it showed.** A block with `until="delivered"` succeeded while its host was cut off from the coordinators. After a reboot, or a cut that outlasted the idle time-out, its coflow failed: "it was never sealed".

**Cause.** The agent answered after 250 ms without a leader, once its successor could find the seal in memory. It did so for any token, even one that no leader would accept.

**Fix.** By [the rule](../../decisions/saved-means-the-log-or-two-disks.md), it answers only once no leader is in reach, and its own disk and another host's have the seal. That host takes it to the leader too, with the registration if that is still owed, so a cut of the block's host does not hold the coflow up.
The token must have a quota on the host, and no other seal or cancel of the coflow may be waiting there. The Go client had the same mistake, and now asks the same function.

**A second cause.** On the same day the leader began to hold a seal with `received` alone up for a silent entrance, and to end it unverified after a minute. The custodian's copy then made a long cut worse, which our own test showed on crowded cores.
The block's host is the coflow's only entrance. So it checked itself that no connection was open or had broken, and added `accept_broken` to the seal that it promised. That [gave a false `complete`](delivered-overruled-a-known-break.md), and is undone. This cause is open again for a seal with `received` alone.

**Tests.** `TestDeliveredOutlastsItsHost`, `TestAHostSaysNoDeliveredWhileItsUploadIsUnread`, `TestAHostThatIsAloneSaysOfNothingThatItIsDelivered` and `TestACustodianRelaysOnlyWhatAHomeHasSigned` in `agent/homes`.

**Cost.** In an outage, a round trip and a sync, and at its start a wait of up to a second.
