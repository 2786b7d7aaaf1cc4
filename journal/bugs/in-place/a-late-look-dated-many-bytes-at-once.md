# A late look dated many bytes at one instant

2027-01-09

All figures are emulated on four cores, by `bench run --scale 50 --links 1 --headroom 0.03 --transports in-place --congestion cubic` on `crowded` with 5 hosts, at `9e688bcb`.

**How it showed.** One run on a busy machine read 1.199 for `port_capacity`, with no fault. Only its verdict was kept.

**The search.** The verdict joins three measures: grants, releases summed by destination, and TCP's own counters. So we kept each run's record, and disturbed the runs in ways that the record is not told of.

| disturbance, about three times a second | runs | `port_capacity` | most that TCP sent |
| --- | --- | --- | --- |
| none, on busy cores | 18 | held | 1.034 |
| all nodes, or all processes, stop for up to 40 or 80 ms | 7 | held | 1.028 |
| a real-time process takes one core for up to 80 or 150 ms | 5 | held | 1.030 |
| one host drops its packets for about 30 ms | 6 | held | 1.017 |
| one agent, or all, stop for up to 25 or 80 ms | 7 | held, and one was void | 1.017 |
| **one agent stops for up to 150 ms** | 3 | **1.388 in one** | 1.019 |

**Wrong guesses.** That a receiver's kernel grants unseen during a pause: its gate charges those grants as it looks, and grants stayed within 1.049. That stalled senders spend held credit in a burst, or that the sampler of TCP's counters races: TCP never passed 1.034.

**Cause.** The record was wrong, and the traffic was not. In the worst window one event said that 2,349,312 bytes had left at one instant, which is 38 ms of the port. The receiver had taken a steady 603 KB in each 10 ms.
The kernel [remembers 16 ms of departures](bytes-were-dated-when-their-agent-looked.md), and a later look gave all earlier bytes the oldest of those times. The audit took them for credit that had been held, and found no stall that excused it.

An agent that is about 40 ms late gives 1.2 in this way. That fits the first run, but its record is lost, so that it had this cause is an inference.

| option | |
| --- | --- |
| a longer memory in the kernel | 100 ms would take 26 MiB on every host, for the sake of those that record. |
| spread the bytes evenly since the last look | That is a guess, and would hide a true burst. |
| date a byte no later than its arrival | The receiver's times are as late when both agents are. |
| **trace such bytes as undated** | A window that passes the limit only with them is undecided, so the run is void. TCP's counters still judge the same window, and excuse nothing. |

Four more runs with pauses of up to 150 ms then held `port_capacity`. That says little, since only one of three had broken it before.

**Tests.** `TestBytesWhoseDeparturesAreForgottenAreNotDated` in `host`. In `audit`, the same burst is a breach if it is dated, and makes the run void if not.
