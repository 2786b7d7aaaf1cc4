# An old backup doubled its counts (D38)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** After a backup of `089a240` was restored, an unfinished coflow that had delivered 1 MB showed 2 MB.

**Cause.** That build saved two kinds of counts that must not be added up. They were converted only in an even older format.

**Fix.** They are converted in the present format too, and so that a second conversion changes nothing.

**Cost.** None.

**Test.** `TestOldCountsKeepTheirSumThroughEverySnapshot` in `internal/coordinator/registry`.
