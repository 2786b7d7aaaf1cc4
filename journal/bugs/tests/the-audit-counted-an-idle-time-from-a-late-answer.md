# The audit counted an idle time from a late answer (A82)

2027-01-05

**Found by.** The simulator's `torture`.

**How it showed.** Seed 805448 of `torture --scale 250` reported a coflow that was abandoned too soon. It had been still for 602 s, and its time-out was 600 s.

**Cause.** Its flows had run on a provisional ticket, 8 s before the first call whose answer named it. The audit counted its idle time from that call.

**Fix.** The count may begin when the coflow's first flow opened.

**Cost.** None.

**Test.** `TestACoflowIsIdleFromItsLastByteEvenIfItsRegistrationIsAnsweredLater` in `internal/lab/audit`.
