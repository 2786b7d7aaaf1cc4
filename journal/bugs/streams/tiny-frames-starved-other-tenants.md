# Tiny frames starved other tenants (S13)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** One tenant wrote a byte at a time on 20,000 flows, and left another almost nothing of a slow port.

**Cause.** Gates grant only payload, and the frames' headers queued ahead of everybody's payload without any limit.

**Fix.** Frames of under 512 bytes pass [the meter of opens and aborts](aborts-starved-other-tenants.md), and a reader's window moves in steps of 1 KB. The other tenant now has over 60% of the port.

**Cost.** Such frames may wait for their tenant's turn.

**Test.** `TestOneTenantsTinyFramesDoNotStopAnothersFlow` in `test/streams/shaped`.
