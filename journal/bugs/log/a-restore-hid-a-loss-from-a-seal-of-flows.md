# A restore hid a lost upload from a seal of flows (D121)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** A coflow with no registered entrance lost an upload, and failed under a seal that named only flows. After a restore from an earlier backup it was active again, and the same seal completed it.

**Cause.** Agents forget a coflow's connections when it ends, and the backup is older than the connection. A restore fails only the coflows that are known to have connections.

**What was considered.** Failing every restored coflow would fail all coflows of streams, which outlast a restore today. Agents could tell a new epoch's leader of the failures that they remember, but that needs a new message, and they remember only until they restart. So it [stays open](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues), with [K61](../clients/a-seal-of-flows-ignored-the-registered-entrances.md), whose cure would cover it. A job avoids both by saying `tunnels` in its seal.

**Test.** `TestARestoreHidesNoLostUploadFromASealOfFlows` in `test/members` shows it.
