# An agent's restart cancelled a slow fetch's job (K5)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** Half a second without an agent cancelled a job, if one of its fetches had had no whole block for `maxWait`.

**Cause.** All the time since the last block counted against `maxWait`, also that in the queue for admission or behind other coflows.

**Fix.** Only outages count: the time from a failure for lack of an agent until the next try has a connection. They add up until a block arrives, so connections that keep breaking are not tried for ever.

**Cost.** None.

**Tests.** `TestAnAgentsRestartAfterALongWaitFailsNoJob` in `internal/lab/spark`, and the plugin's `FetchTest`.
