# Small fetches beside a giant on an unlisted port

2027-01-08

Status: current

Emulated: four hosts of 300 Mbps on two cores, with queues of 10 ms. A giant of 48 connections fills every link, and no agent holds it. A host fetches from the three others, four times on each set of connections.

## The problem

Nobody may be worse off than with no scheduler, and [two runs](../measurements/a-real-clusters-targets.md) gave 0.93 to 1.16 of plain TCP's time. So we took plain TCP and both kinds of scheduled fetch in turn, beside the same giant, and added a far smaller fetch.

## Measured

Cells are the median; mean of 16 to 24 fetches, in seconds.

| | plain TCP | unclaimed | registered and claimed |
| --- | --- | --- | --- |
| 1 MB from each | 1.31; 1.26 | 1.04; 0.98 | 1.14; 1.09 |
| the same, with the change below | 0.52; 0.67 | 0.57; 0.60 | 1.32; 1.22 |
| 30 KB from each | 0.070; 0.068 | 0.098; 0.112 | 0.191; 0.197 |
| the same, with the change below | 0.072; 0.072 | 0.074; 0.099 | 0.195; 0.199 |

At 1 MB, plain TCP's own median differs by a factor of 2.5 from one giant to the next. So those rows say little of the change.
At 30 KB the cause is plain. One round trip through the giant's queues takes as long as the whole fetch. An ask for credit adds one, and registering and claiming add more.

## What was decided

A standing grant saves the ask, but a port of this speed had no room for one of a whole message. Beside outside traffic, the pool for those now has a tenth of the port, and not 0.5%. That traffic takes more than a tenth anyway.
It brings an unclaimed connection's later fetches level with plain TCP. Its first takes 0.17 s against 0.08, and a claim still costs its round trips.

**So the target is missed.** To meet it, a new connection would have to send without a grant, which `port_capacity` forbids.

The remedy is to leave no giant unlisted. With `unclaimed_ports = ["1-65535"]`, the medians of eight were 0.005 s unclaimed and 0.041 s claimed at 30 KB, and 0.092 and 0.119 s at 1 MB. The giant had 1,026 Mbps, for 1,120.
