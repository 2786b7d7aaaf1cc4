# A probe counted as read before it had arrived (T93)

2027-01-05

**Found by.** A run of the tests.

**How it showed.** On crowded cores `TestRestingReadersInPlaceHideNoStall` failed about once in ten runs, with a stall of up to 1.25 s.

**Cause.** The announcement of a probe in place can overtake its bytes. The resting program then had nothing to read, so the probe counted as progress, and the next went to another resting program 400 ms later.

**Fix.** The agent looks again 50 ms after each probe, as it already did after one that waits for TCP's timer. If the bytes are unread, all the coflow's flows are probed.

**Cost.** One look at the socket for each probe. The test is that same one, under load.
