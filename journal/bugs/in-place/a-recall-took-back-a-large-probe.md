# A recall took back a large probe (T153)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** On crowded cores `TestRestingReadersInPlaceHideNoStall` had gaps of up to 0.98 s. A trace showed one probe granted and returned for over 300 ms.

**Cause.** Each grant to a coflow in the top queue recalls large coflows' unused credit, and that included their probes. A sender that read both messages together gave the probe back, and asked again.
It used to keep 32 bytes each time. Since [T90's fix](large-probes-starved-other-tenants.md) it kept none.

**Fix.** A sender ignores a recall while it holds a large probe.

**Cost.** A new coflow can wait for 2 KB of each probed connection, which outranks it anyway.

**Test.** `TestARecallLeavesALargeProbeAlone` in `internal/sched/host`.
