# Three failures that a crowded machine explains

2027-01-09

Status: closed

**Found by.** Runs of the agents' tests at loads of 140 to 245 on 32 cores, just after coflows had begun to end by their jobs' word.

**Cause.** We suspected the new rule, and found processor time lacking in each. No limit or wait of these tests has changed.

| test | how it showed | what the trace showed |
| --- | --- | --- |
| `TestATenantHoldsNoMoreSlotsThanItsLimit` | 8,248 slots of 8,192, 10 s after the last dial | The gauge includes refused sockets until they are destroyed. At a load of 120 it fell from 9,153 to 8,192 within 3.8 s, and stayed there. One reading of it took up to 10 s. The failure itself did not recur. |
| `TestClosingALargePoolFailsNoCoflowWhoseBytesWereAllRead` | The testbed's 2 minutes ran out after the seal. | The whole test takes 12 s. With six clusters on one crowded core, merely opening its 1,500 connections outlasted the 2 minutes, in 3 runs of 3. The first record does not show how long that took then. |
| `TestTheTurnsOfManyCoflowsKeepToThePort`, with jumbo frames | a worst gap of 1.27 s | On five shared cores the worst gap is 0.51 to 0.57 s (5 runs). With two clusters on each core it is 0.81, 0.92 and 1.05 s, and the last release's is 0.72, 0.83 and 1.05 s. |

**What is left.** The last test voids a run in which the machine stalls for long. It does not notice many short stalls, so it needs cores of its own.
