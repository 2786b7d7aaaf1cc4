# Accept waited for ever on a cancelled coflow (S10)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A listener never heard that its coflow had ended, if no flow had come to its host or if it came after the end.

**Cause.** The leader tells a host only of the coflows that it has reported, and a listener did not make its coflow one of those.

**Fix.** It does now, and it fails at once if the host knows already that the coflow was cancelled or has failed.

**Cost.** One more row in a host's report.

**Tests.** `TestAListenerHearsThatItsCoflowWasCancelled` in `test/streams`.
