# Aborts starved other tenants (S4)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** Beside 10,000 aborts a second with long reasons, another tenant had 1.8% of a port of 100 Mbps.

**Cause.** Gates grant only payload. Opens, aborts and headers queued ahead of everybody's payload on the link, without any limit.

**Fix.** A token bucket keeps opens, senders' aborts and frames of under 512 bytes to a quarter of the port. When it runs short, tenants take turns, and so do each tenant's coflows and peers.
Reasons are then cut to 150 bytes, a receiver's too, and inquiries wait. A reader's window moves in steps of 1 KB, so a reader cannot ask for tiny frames either. The other tenant now has over 60% of the port.
Every reason is cut to 500 bytes, where it was 500 characters: cleaning wide ones took over a third of the agent's processor time in that flood, and on crowded cores left the other tenant 17% of the port.

**Cost.** After a burst of a tenth of a second of the port or more, a host opens at most 31,000 flows a second for each 100 Mbps. A tenant with 50,000 aborts waiting is refused new flows until they have left. Each sender has its own bucket, so many together can still crowd one receiver.

**Tests.** `TestOneTenantsAbortsDoNotStopAnothersFlow` in `test/streams/shaped`, and `TestAFloodOfOpensAndAbortsKeepsToItsShareAndDelaysNoOtherTenant` in `internal/sched/host`.
