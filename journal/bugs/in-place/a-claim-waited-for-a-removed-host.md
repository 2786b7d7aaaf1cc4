# OE9: A claim stayed at the floor once its other host was removed

2027-01-09

**Found by** an independent tester.

**How it showed.** After `host remove` and `join`, a claimed connection with that host ran at 2.7 Mbps of 40 for good.

**Cause.** The claim waited for the old number's agent, which never returns.

**Fix.** The connection is reset, as a tunnel to that host is. Moving the claim to the new number was not built, since the coflow's evidence and entrances go by the old one.

**Test.** `TestAClaimEndsOnceItsOtherHostIsRemoved`.
