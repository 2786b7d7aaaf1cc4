# DA1: A loss left its reader hanging

2027-01-09

**Found by.** An independent tester of connections in place.

**How it showed.** A writer reset its socket during a cut of 0.4 s, or its pod went with bytes unsent. The coflow failed, and the reader got no error.

**Cause.** The loss ended the claim, so the coflow's failure found nothing to reset.

**Fix.** A loss resets whichever socket is left. Its program can still read what had arrived.

**Cost.** None.

**Tests.** `TestAnEndDuringACutFailsTheCoflow` in `internal/agent/inplace`.
