# A pause of the disk failed all of a client's streams

2027-01-09

**Found by.** A run of `crowded` with ports of 25 Gbps, unscaled, on seven busy cores. Coflows were cancelled with no fault, in 14 of 14 runs.

**How it showed.** Jobs read "its client went away". The agent logged nothing, and the audit let the failures pass.

**Cause.** Payload waits up to 50 ms for its watermarks to be appended, and as long again for a sync. Congestion did not count those bytes, so credit went on. At 25 Gbps, 50 ms is 156 MB.
It all entered the client's queue at once, and beyond 96 MiB the agent hangs up. With 16 flows and a disk that was frozen for 60 ms, 5 of 6 runs failed.

| option | |
| --- | --- |
| a longer queue | It only moves the limit to a faster port. |
| stop waiting for the disk sooner | A count would no longer survive a power cut. |
| **no credit while over 24 MiB of a client's payload wait for the disk** | A quarter of the queue, which leaves room for the credit that is out. 0 of 5 runs failed. |

Every hang-up is now logged with its cause. The audit takes [a flow that fails with no cause](../../decisions/auditing-the-jobs-word.md) for a breach.

**Tests.** `TestAPauseOfTheDiskCostsAFastReaderNoFlows` and `TestAHangUpIsLogged` in `agent`, and `TestAnAuditedRunOnPortsOf25Gbps` in `test/streams`.
