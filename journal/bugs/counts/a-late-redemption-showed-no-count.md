# A ticket that was redeemed late showed no count at first (C135)

2027-01-06

**Found by.** The simulator's `torture`. A tester of C111's fix had suspected it.

**How it showed.** In seed 443 of `torture --scale 250`, flows ran for two seconds on a provisional ticket whose registration was not in the log, and whose redemption was held up. The leader then changed. Its successor admitted the coflow, and showed a count of 0 for 0.3 s, which breaks `service_rollback`. The seed passes on `4c9cd5a`, where its events fall at other times.

**Cause.** No checkpoint can hold a coflow that has not been admitted, and a look-up shows the last checkpoint.

**Fix.** None yet: it [stays open](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues). The simulator's leader also lacks [the wait for inherited coflows](a-new-leader-showed-old-counts.md), which covers a redemption only in a term's first moments. The case has not been tried on real processes.

**Test.** `TestATicketThatIsRedeemedLateHasItsCountAtOnce` in `internal/lab/sim` shows it.
