# A member that waits goes by old tokens (RA2)

2027-01-09

**Found by.** An independent tester.

**How it shows.** After a restart with no leader, a revoked administrator's token gets `member list` and heap profiles, and the valid one is refused.

**Cause,** by reading. A member in its guard has applied only its snapshot, or else goes by the configuration.

**Still open;** no fix has been tried. It could apply the entries that its own disk knows to be committed.

**Test.** `TestARevokedTokenStaysRevokedAtAMemberThatWaits` is expected to fail.
