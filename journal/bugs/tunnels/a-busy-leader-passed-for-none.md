# A busy leader passed for none

2027-01-09

**Found by.** CI, on overloaded cores.

**How it showed.** `TestFloodsAtOnce` could not open a tunnel: `no_coordinator`.

**Cause.** The agent gave the leader 3 s to record its host as an entrance. Its connection had no answer yet, probably since it waited behind hundreds of other handshakes.

**Fix.** While its lease is still being renewed, the agent asks again, up to four times in all.

**Test.** `TestAnEntranceWaitsForABusyLeaderThatRenewsTheLease`.
