# A cancel in place dropped the last bytes from the count (OU2)

2027-01-09

**Found by.** [A record of clients under faults](../../measurements/the-five-rules-from-outside.md), at `eea5b5f8`. One cancelled block's count lacked 3 kB that its server had read, which broke `service_rollback` at the next failover.

**How it shows.** With no fault, 95 coflows were cancelled while their one flow moved, on ports of 50 Mbps. Ten counts were short, all of them in place. One had 46,112 of the 427,040 bytes that were read. `usage` lacked 877 kB of 70 MB.
Those counts were flagged as lower bounds, and no test asked for more.

**Cause.** In place the kernel runs ahead of the watermarks, which follow it at intervals. A host that hears of a cancel first ends the coflow, and only then its claims. Their last look came too late, since the watermarks of a coflow that was cut short no longer rise.

**Fix.** The agent looks at those claims before it gives the lease to the core.

| other option, not built | why not |
| --- | --- |
| Let the watermarks rise after a cancel. | Every flow's end would have to keep the final count from settling, as those of a finished coflow do. |

**What is left.** Bytes that arrive between that look and the reset are still missed, so the flag stays. In the same load, 2 of 133 counts then lacked 4 and 6 kB, and in later runs on crowded cores up to 16 kB.
That has no test, since it rests on when the agents run. The other option would close it.

**Test.** `TestACancelledCoflowsCountHasWhatWasReadBeforeTheCancel`.
