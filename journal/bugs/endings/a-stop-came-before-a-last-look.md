# A stop came before a last look (T227, in part)

2027-01-06

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** A tester of [T202's fix](a-reset-met-the-next-request.md).

**How it showed.** The server of a pooled connection answered and closed, and its client read the answer. The entrance's agent was stopped within 0.6 s, and the coflow failed although nothing was lost.

**Cause.** The agent waits that long to see whether the client writes again. A stop reset the socket without that last look.

**Fix.** A stop first waits up to 2 s for those bindings whose clients have read everything. It does not cut their grace short, since the reset would then meet a client's next request again.

**What is left (T227).** A kill in that time still fails the coflow. An account that was given before the last look could become false, so none is. The survivor would have to hold each such socket, and take the look itself. That is not built.

**Cost.** A stop takes up to 0.6 s longer if there is such a binding, or 2 s if its server is slow to read or out of reach.

**Tests.** In `internal/agent/tunnel`: `TestAStopJustAfterAPooledClientsLastReadFailsNoCoflow` and `TestAStopHidesNoWriteThatFollowsAServersClose`. `TestAKillJustAfterAPooledClientsLastReadFailsNoCoflow` shows what is left.
