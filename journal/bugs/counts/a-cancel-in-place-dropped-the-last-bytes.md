# A cancel in place dropped the last bytes from the count (OU2)

2027-01-09

**Found by.** [A record of clients under faults](../../measurements/the-five-rules-from-outside.md), at `eea5b5f8`. One cancelled block's count lacked 3 kB that its server had read, which broke `service_rollback` at the next failover.

**How it shows.** With no fault, 95 coflows were cancelled while their one flow moved, on ports of 50 Mbps. Ten counts were short, all of them in place. One had 46,112 of the 427,040 bytes that were read. `usage` lacked 877 kB of 70 MB.
Those counts were flagged as lower bounds, and no test asked for more.

**Cause.** In place the kernel runs ahead of the watermarks, which follow it at intervals. A host that hears of a cancel first ends the coflow, and only then its claims. Their last look came too late, since the watermarks of a coflow that was cut short no longer rise.

**First fix, 2027-01-09.** The agent looked at those claims before it gave the lease to the core. Bytes that left between that look and the reset were still missed.
In the same load, 2 of 133 counts then lacked 4 and 6 kB, and in later runs on crowded cores up to 16 kB. TCP goes on using the grants that it holds, and the reset waits for the next sweep.

**Fix, 2027-01-10.** A claim whose coflow is cut short lasts until its socket has been reset, and its sender's watermark rises until then. The host counts such a coflow as it does a finished one that has connections left: each report has its row, which keeps the leader from settling the count. The first fix is deleted.

| other option, not built | why not |
| --- | --- |
| Take the grants back, and then look. | A segment may be past the kernel's check already. The floor and the minimum need no grant from the gate. |
| Reset the socket under the agent's lock, and then look. | A socket that its program has locked takes the reset later. |

The count stays flagged as a lower bound. A claim that was released before the cancel is not reset, and the rest of its bytes pass as those of no coflow.

**Tests.** `TestACancelledCoflowsCountHasWhatWasReadBeforeTheCancel`, and `TestACancelledCoflowsCountHasWhatWasReadUntilTheReset`. In that one both ends exchange short messages by standing grants until the reset, so it fails without the second fix.
