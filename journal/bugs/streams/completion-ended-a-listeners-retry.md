# Completion ended a retry whose receiver listened (A15)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** In one random run a retry failed because its coflow had just completed, although completion is promised to interrupt no retry.

**Cause.** Completion closed the listener at once, so a retry that reached the host a moment later found no reader.

**Fix.** A listener outlasts the completion, and each retry after that, by 5 s. That is the time within which the two ends of such a retry must open. A listener that starts after the completion has the same time.

**Cost.** A loop that accepts until `ErrCoflowEnded` ends 5 s later for a coflow that completes.

**Tests.** `TestAListenerTakesARetryOfACompleteCoflow` in `test/streams`.
