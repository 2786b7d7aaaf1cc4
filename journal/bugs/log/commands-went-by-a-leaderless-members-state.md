# Commands went by a leaderless member's state (RA1)

2027-01-09

**Found by.** An independent tester.

**How it showed.** After a power cut, with one member still away, `host list`, `tenant list` and `settings` exited 0 with old or empty tables. `host drain 'h*' --wait` succeeded without draining a host that had joined since.

**Cause.** `GetStatus` falls back on the asked member's own state, so that `status` and `member list` work in an outage. A member in its guard has applied only its snapshot. The other commands took that answer for the cluster's.

**Fix.** They, and `report`, wait until the answer is the leader's own, or fail at their time-out. A member that is elected but has not applied the log no longer calls itself the leader.

**Test.** `TestNoCommandGoesByTheStateOfAMemberWithNoLeader` in `test/members`.
