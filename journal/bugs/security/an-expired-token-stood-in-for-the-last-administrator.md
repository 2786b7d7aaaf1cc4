# An expired token stood in for the last administrator (D39)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** The last administrator's token that worked could be revoked, which locked every administrator out.

**Cause.** The check that refuses this also counted expired tokens.

**Fix.** It counts only those that work.

**Cost.** None.

**Test.** `TestAnExpiredTokenStandsInForNoAdministrator` in `internal/coordinator`.
