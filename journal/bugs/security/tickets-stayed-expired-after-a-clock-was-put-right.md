# Tickets stayed expired after a clock was put right (A41)

2027-01-05. Found by setting the wall clocks of real nodes wrong.

**Found by.** The outside audit.

**How it showed.** A leader's wall clock was a month behind, and was then corrected. For up to an hour, every ticket that it gave out had already expired, so no flow could start. Registering again did not help.

**Cause.** A ticket expires no later than the key that signed it. The key's expiry came from the wall clock, but the hour after which it is replaced was measured on the monotonic one.

**Fix.** That hour is measured on the wall clock, so a jump either way draws a new key.

**Cost.** None.

**Test.** `TestTicketsAreGoodOnceALeadersClockIsPutRight` in `test/clocks`.
