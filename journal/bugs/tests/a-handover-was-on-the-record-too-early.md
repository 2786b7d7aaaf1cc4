# A handover was on the record before it had happened (A80)

2027-01-05

**Found by.** The simulator's `torture`.

**How it showed.** Seed 999 of `torture --scale 250` reported a coflow that had failed without a cause. It had met the open bug [N81](../endings/a-failover-forgot-how-old-a-coflow-was.md), which the audit accepts as a cause if a leader was lost after the registration.

**Cause.** The simulator recorded a handover as the moment at which it began. The old leader gave out this coflow's provisional ticket 12 ms later, and that was lost with it.

**Fix.** The end of such a handover is on the record too. No check has changed.

**Cost.** The time that counts as a failover is longer by the handover's own length, and `service_rollback` counts its second from the later moment too.

**Test.** `TestTheRecordShowsWhenAHandoverHasEnded` in `internal/lab/sim`.
