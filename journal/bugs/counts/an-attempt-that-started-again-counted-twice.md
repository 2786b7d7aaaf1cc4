# An attempt that started again counted twice (A14)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** The outside audit twice found a count above the bytes written, after an agent had died with its reader and the same attempt had been sent again from its first byte.

**Cause.** Each incarnation of the receiving agent counted what it had delivered, and the leader added them up.

**Fix.** An attempt has one [mark](counts-stayed-short-after-reboots.md), whichever agents carry it.

**Cost.** None beyond that of marks.

**Test.** `TestAnAttemptThatStartsAgainCountsOnce` in `test/blackbox`.
