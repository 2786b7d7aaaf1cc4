# T348: An untraced reset left a coflow waiting

2027-01-09

**Found by.** The author of [an earlier fix](a-close-was-not-traced.md), as what it left.

**How it showed.** If the kernel skipped the tracepoints of a closed socket's reset, the coflow waited until it was abandoned, and the slot stayed taken.

**Cause.** A missing socket counted as gone only after the ACK of its FIN.

**Fix.** The programs on the interface now see the reset itself. One that a closed socket sends ends its slot. After one that arrives, a missing socket counts as gone.

**Cost.** None.

**Tests.** `TestACoflowEndsThoughTheResetOfAClosedSocketGoesUntraced` in `internal/agent/inplace`.
