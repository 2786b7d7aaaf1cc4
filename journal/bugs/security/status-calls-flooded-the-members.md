# Calls for the status flooded the members with questions (X29)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** On a crowded machine `TestPollingKeepsThePromises` still failed after [the fix of L1](status-calls-expired-every-lease.md). 4,000 callers got about 100 answers in 20 s, another tenant's registration took 20 s, a lease expired, and the saved count was over 1 s old.

**Cause.** Before it waited for its turn, each call asked every member how it was. A leader that was short of CPU spent all of it on 8,000 such questions, which timed out and were asked again.

**Fix.** Beyond eight at once, calls for the status and the overview share the next round of questions. Side by side on the same cores, that gave 4,800 answers, a slowest registration of 2 s, and no expiry.

**Cost.** In such a crowd a call may wait twice for a silent member, which is 1 s.

**Tests.** `TestACrowdOfStatusCallsSharesItsRollCalls` in `internal/coordinator`, and `TestPollingKeepsThePromises` in `test/scale`, which is unchanged.
