# A stranger kept hosts from joining (X11)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** While a stranger held 4,096 `WatchLeader` calls, a join waited for 29 s.

**Cause.** All callers without a tenant's token shared one bound.

**Fix.** Each join token has bounds of its own, for requests and connections. Renewals have theirs, and so do anonymous long polls.
Two relatives went with it. A follower passes on calls with no known token over connections of their own, where they cannot use up the window of others' calls. And the agents' port allows one unfinished handshake for each host, besides its 1,024.

**Cost.** A follower may have four more connections to the leader.

**Tests.** `TestAStrangerKeepsNoHostFromJoining` in `test/hostile`. The two relatives have no test.
