# One tenant's aborts made a host forget another's (S21)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** One tenant aborted 30,000 flows before they were opened. The receiving host then forgot how the first tenant's flows had ended, and a reader waited for ever for a writer that had given up.

**Cause.** A host remembers outcomes within a budget, at the expense of the tenant that takes most. Only [`Open` named its tenant](waiting-flows-were-counted-by-coflow.md), so a coflow known from aborts alone counted as tenant 0's.

**Fix.** `AbortSend` names its tenant too.

**Cost.** That message grows by 12 bytes.

**Tests.** `TestOneTenantsAbortsMakeNobodyForgetAnothers` in `internal/sched/host`.
