# A listener opened a retry that nobody had accepted (VB4)

2027-01-09

**Found by.** An independent tester of the fixes of K61, D121 and C113.

**How it showed.** `Accept` returned a first attempt while a retry was being committed. The coflow waited for that retry, and failed as abandoned.

**Cause.** C113's fix opened retries in the background, so that they held up no first attempt.

**Fix.** `Accept` opens only the flow that it returns, and waits for a retry itself.

**Cost.** (Superseded by [C160's fix](no-retry-begins-in-an-outage.md), as is the test.) In an outage a retry holds up the flows behind it at that call. One goroutine accepts only about 35 retries a second (VB5).

**Test.** `TestAListenerYieldsARetryOnlyOnceALeaderHasIt` in `internal/agent/homes` covers the wait. None stages the race, whose code is gone. The tester's case now waits instead, since it keeps the leader paused until a flow has been read (C160).
