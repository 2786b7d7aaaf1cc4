# Retries counted against the bound on blocks of flows (C116)

2027-01-09

**Found by.** A tester of the core.

**How it showed.** A coflow [failed](a-million-retries-failed-a-coflow.md) once 1.1 million of its flows had an attempt above 0.

**Cause.** Each retry counted as a block of 16 flows.

**Fix.** Retries count only towards their tenant's memory, which holds about 4 million.

**Cost.** Each checkpoint copies the list. So beyond 16,384 retries, further ones wait up to 400 ms for their coflow's turn.

**Test.** `TestACoflowMayRetryAllOfItsFlows` in `internal/sched/plan`.
