# A connection that nobody claims

2027-01-05

Status: current, but for the rank, which is superseded by [Coflows that nobody names](inferred-coflows.md)

## The problem

Whoever adopted the scheduler first lost. In earlier experiments, queries with the plugin beside a stock sort were 54% slower than with no plugin at all, because the sort's connections passed no gate.
Scheduling those has two aims that pull apart: reconnecting must gain nothing, and a heartbeat or a task launch must not wait behind a shuffle.

## When to take a connection

| | |
| --- | --- |
| Once it has moved some bytes | Whatever the threshold, a program can reconnect just below it. |
| The agent adopts it when told of it | It can be over before the agent wakes. |
| The kernel shuts the window, with no state | The peer's true window is lost, and nothing keeps a floor while the agent is down. |
| **The kernel gives it a slot in the handshake** | Chosen, and the only one built. It also tells which end opened the connection, and so whose it is. |

The first version caught nothing. On virtual Ethernet the SYN-ACK arrives before `connect` has noted that it sent the SYN.

## Where it ranks

In its tenant's standing coflow, in the lowest queue. A coflow that starts at the top and sinks would never rise again, since it never ends. Within that queue coflows went by age, so the tenant with the lowest number would have had
all the spare capacity for ever. Their flows now take turns.

## Short messages

A claimed connection may run 4 KB ahead of its grants. For an unclaimed one that would be 4 KB free with each handshake, so it pays for its standing window first, and borrows instead.

The first design gave each tenant a few fixed loans of 64 KB, held for as long as a connection sent little. Idle connections kept them, and a connection that once sent too much lost its loan for good.
Now the agent lends just the bytes of a message, when the kernel shows it, against one account for the tenant. A debt that a reset leaves is repaid by waiting.

One message in six then still took 85 ms. We suspected the account, which was never full. The receiver's agent took the borrowed bytes for the floor of a paused sender, and held the connection. It now allows for a tenant's credit.

## Measured

Emulated: three hosts as network namespaces, ports of 80 Mbps, on a crowded machine, one run each. A tenant with a registered coflow fills one host's ports. The other claims nothing, and its share of the slice is 5%.
`go test ./internal/agent/inplace -v -run GoingAround`:

| the second tenant, on 20 connections at a time | its part of the port, with the agents' messages | when nothing was caught |
| --- | --- | --- |
| long downloads | 7.3% | 380 times the port |
| 60 KB down on each connection | 13% | 28 times |
| 60 KB up on each | 13% | 41 times |
| 60 KB down, then a reset | 13% | not noted |
| 1 KB up, then a reset | 4.7% | 82% |
| one connection, claimed and released without pause | 8.3% | not run |

So reconnecting does gain something: about the whole slice, where a long connection gets its own part. The port's total stayed at 1.00 to 1.01, so the gates granted those bytes, and they did not escape through loans.
Under the gates' previous design the same three rows were 8.0 to 10.5%. We have not found the cause.

The last row was 24% at first, with the port at 120%. The server's agent opened the window between two claims, and paid off what an aborted flow owed. It now keeps the window shut, and passes the debt on.

Round trips to that same full host, in ms, as median and worst. `go test ./internal/agent/inplace -v -run Latency -latency`:

| | on a port that is not listed | on one that is |
| --- | --- | --- |
| 200 B | 0.27, 6.0 | 0.36, 3.6 |
| 15 KB | 0.25, 7.9 | 0.68, 4.7 |
| a new connection's first | 0.24, 2.3 | 0.91, 3.2 |

These links have no speed of their own, and so no queue. The left column is the best case for unscheduled traffic.
