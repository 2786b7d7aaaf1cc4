# A test's client knew only a leader that had been deposed (A192)

2027-01-06

**Found by.** A full run of CI, on `b52dc71`.

**How it showed.** `TestTheNextLeaderHonoursAProvisionalTicket` timed out after two minutes, before it had cut anything.

**Cause.** It picks the leader, and warms up a client that knows only that member. On the crowded machine there was an election in between, as the cluster's log shows. The client then asked a follower for as long as the test allowed.

**Fix.** That warm-up gets 5 s, after which the test picks the leader again, as it does when the cut comes too late. Its checks are the same.
