# The audit looked away at changes of settings (A60)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader planted a port that granted 120% of its capacity in 100 ms, with a change of the slice in between, and the audit passed it.

**Cause.** The audit began its windows afresh at each change of a capacity or the slice, though `port_capacity` has no exception.

**Fix.** A window that spans a change now answers to the higher of the two capacities, and its part after the change to the new one. The same reader found [A61](the-audit-gave-tunnels-a-second.md) and [A62](the-audit-took-a-hosts-word-for-its-slice.md).

**Cost.** None.

**Tests.** `TestAWindowThatSpansAChange` in `internal/lab/audit`.
