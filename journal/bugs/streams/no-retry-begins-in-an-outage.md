# No retry begins in an outage (C160)

2027-01-09

**Found by.** A second reader of C113's fix.

**How it showed.** A retry gets no byte until a leader has committed it. In release 0.3.0 it moved at once.

**Cause.** It is the price of [that fix](../../decisions/committed-before-it-starts.md).

**Fix.** None. The simulator's audit also does not bound that wait under a healthy leader.

**Cost.** None.

**Test.** `TestARetryMovesInAnOutage` in `internal/agent/homes` is expected to fail.
