# ZC6, ZO8, ZO22: A deposed leader vouched for the time of its pause

2027-01-10

**Found by** testers of the core and of the operator's tools.

**How it showed.** After a leader's pause, the tiny coflows of its last second were in no sum and no gap (ZC6). Once it woke, its successor's gap vanished (ZO22). An upload of 100 MB had records of 152 MB (ZO8).

**Cause.** The waking leader stamped its last parcel with the time of waking, and a span counted as cover for every leader's coflows. It also took its own pause for its hosts' silence, and ended their bursts.

**Fix.** The chronicle's clock advances only to a time at which a majority has confirmed the leader, and never more than 4 s past an ending that it has yet to write. Stamps and the review of inferred coflows go by that clock. The last 15 s of each earlier stream are a gap whatever other streams cover. A term's last round now writes all its endings.

**Tests.** `TestALeaderVouchesForNoTimeAfterItsLastMajority`, `TestALeaderThatWakesFromAPauseLeavesItsOwnGap` and `TestALeaderThatWakesFromAPauseLeavesItsSuccessorsGap`. The marked tests of ZC6 and ZO8 had the waking time as their own input, and now give the confirmed one. A second reader found that no test then failed without ZO8's mend. `TestALeaderEndsNoBurstAfterItsLastMajority` does.

**Cost.** One round of heartbeats a second.

**What is left.** By reading, a burst that one leader has ended for 3 s of its host's real silence is recorded whole again if the next leader hears it (HJ1).
