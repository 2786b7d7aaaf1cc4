# Terms piled up for a new host (N104)

2027-01-05

**Found by.** Someone who read the code; the record does not say who.

**How it showed.** By reading. While a lone leader could not commit, the terms that waited for a new host's first lease grew without a bound.

**Cause.** Only a lease dropped outdated terms, and [the first one waits for a commit](a-failover-forgot-that-a-host-was-new.md).

**Fix.** They are dropped whenever that lease is put off.

**Cost.** None.

**Test.** `TestTheTermsOfAHostThatAwaitsItsFirstLeaseDoNotPileUp` in `internal/sched/plan`.
