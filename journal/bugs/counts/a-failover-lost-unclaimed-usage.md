# A failover lost the usage of unclaimed traffic (U12, in part)

2027-01-09

**Found by.** [An independent reader](../../measurements/a-reader-of-services-and-uplinks.md), under ten faults in each run.

**How it showed.** `usage` had about 80% of the bytes of small unclaimed fetches.

**Cause,** by reading. A host told such bytes once, and the leader proposed its sums once, every 2 s. Neither could repeat them, since the log would have added them twice.
So each failover, cut, full disk or change of members lost some seconds, and a stalled log lost them all.

**Fix.** A host numbers its batches, and repeats one until a lease says that the log has it. The entry with the sums also has each host's last number, so any leader can tell a repeat.

**Cost.** From protocol 13 on, that entry and snapshots take about 15 bytes for each host. Bytes reach the ledger up to about 3 s later.

**What is left.** An agent that stops takes its unsaved batches along, and nobody counts what moves while it is down. The file `acks` could hold the first, and the kernel's maps the second. Neither was tried, and the reader's runs were not repeated.

**Test.** `TestUnregisteredBytesAreCountedOnceThroughFailovers` in `internal/coordinator`.

**Since then.** The file `acks` [now has the batches](a-restart-lost-unclaimed-usage.md).
