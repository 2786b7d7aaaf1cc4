# Multipath clients run free, and hung when made to fall back (U25, RF4)

2027-01-09

**Found by.** A second reader of the known limits.

**How it showed.** Any tenant could go around the schedule on a listed port by asking for Multipath TCP. Each such connection was counted.

**Cause.** It [cannot be held](../../decisions/what-cannot-be-held.md), and we had chosen to leave it alone.

**Still open, after one attempt.** The client's kernel blanked the offer in a SYN to a listed port, so that both ends fell back to plain TCP. They were then scheduled.
But an independent tester found that such a client misses its server's half-close while its own bytes wait, which hung 17 of 1,304 connections (RF4). Linux 7.3 does that after any fallback.
A hang is worse than an escape that is counted, so we undid it. TCP-MD5 and translated addresses could only be reset, which was not built.

**Test.** `TestAMultipathClientOfAListedPortIsScheduled` is expected to fail.
