# A member that waits went by old tokens (RA2)

2027-01-09

**Found by.** An independent tester.

**How it showed.** After a restart with no leader, a revoked administrator's token got `member list` and heap profiles, and the valid one was refused.

**Cause.** A member in its guard has applied only its snapshot, or else goes by the configuration.

**Fix.** For calls that need no leader, a member that does not lead checks tokens against its whole log, which it applies to a copy of the registry. It refuses JWTs while that log changes an issuer.
Applying only what its disk knows to be committed would not do, since that index lags. An entry that never commits does no harm: nobody has its new token, and an administrator wanted its revocation.

A member that never received a revocation still takes the token for those calls, which change nothing. To know better it would need a leader.

**Cost.** One copy of the registry for each end of the log, if the unapplied entries change the setup.

**Tests.** `TestARevokedTokenStaysRevokedAtAMemberThatWaits` in `test/members`.
