# The same promises in place as for streams

2027-01-05

Status: current, but for completion after a restart, which is superseded by [one rule for completion](one-rule-for-completion.md), and for progress, capacity and speed, which are superseded by [granting in the kernel](in-band.md)

Black-box audits and runs on real machines found that connections in place broke four promises. All figures here are emulated, at 80 Mbps unless they say otherwise.

## Completion

A restart completed a coflow whose half-closed reader was still reading. A socket that closed while its agent was dead left its coflow active. Both came from one thing: Linux hides a socket once both FINs are acknowledged,
so the only evidence was `sock_diag`'s announcement of its destruction, which no dead agent hears.

| option | |
| --- | --- |
| Keep waiting for the announcement after a restart | Never early, but a close that nobody heard still fails the coflow. |
| Hold back the ACK of our own FIN | The reader's end of stream is not delayed. But TCP retransmits that FIN throughout a long download, and gives up after 15 minutes. |
| **Delay whichever segment would end the socket, until the program has read** | Chosen. The evidence is in the slot, which outlives the agent. It costs a half-closed reader up to 10 ms. |

The announcements are no longer used. The kernel now also keeps closed claims, since an upload whose client had closed was forgotten in a restart too.
A peer gives up on its FIN after 100 s and then answers with resets, which the kernel drops if all bytes have arrived.

The first version left coflows active under churn. A listener's reset for a socket that had just ended was taken for the socket's own, with the listener's sequence numbers.

## Progress

An audit had seen one stall of 1.08 s after a failover. We suspected loss, then BBR's pacing. A test with 32 clients on lossy links stalled for 6.3 and 8.8 s, and real machines for up to 94 s.
`ss` showed a persist timer that never ran out. The gates probe a starved flow with 32 bytes, each probe repeated an ACK, and each ACK restarted the timer that sends the trickle. So the mechanism for progress prevented it.
An ACK is now repeated only if it lets a segment out. The longest stall is 0.43 s in that test, and 0.6 s with 150 starved coflows at MTUs up to 60,000.

After a cut, TCP waited out its own back-off. A tc program cannot set a socket's `TCP_RTO_MAX_MS`, but an ICMP "no route" undoes one doubling (RFC 6069), and the agent can inject that.
Connections resume 0.2 to 0.7 s after a cut of 8 s, and 5.4 s after it without that. Our first test passed either way, because the other agent's ACKs also end the back-off once it has noticed the cut. A lost window update took 6.5 s, and takes 0.2 to 0.7 s now that the receiver repeats it.

A connection that was dialled during a one-way cut still stalled for up to 6.9 s. We take its handshake to have measured an RTT of seconds, which sets the persist timer. A route with an `rto_min` of 4 s gave stalls of 4.3 s.
The agent now lets a whole segment out after 0.4 s of silence, and the longest stall is 0.69 s, in that test and in the audit.

## Capacity

Idle connections that wrote at once beside a busy one took a link to 111%.

| option | |
| --- | --- |
| Grant the standing window in advance | The same burst, and it inflates counts. |
| Drop an ungranted segment at egress | Nothing reaches the wire, but TCP cuts its congestion window at every write after a pause. |
| No standing window, and poll the sockets | A request waits for the poll, and the trickle is as bursty. |
| **Keep room in the gates' 100 ms** | Chosen: 101 to 104.5%. It costs throughput, so it is bounded, and beyond the bound the promise still breaks. |

With one bound for standing windows and unused grants together, the test failed at 107%. With no room for the agents' own messages it failed at 105.5%. The standing window shrank from 4 KB to one segment, to make the room cheaper.

After a cut of 8 s a port carried 473% (40 Mbps). The floor had gone on granting to connections that could not send. It now grants only one step beyond what was sent, and the same audit shows 101%, or 122% with another seed.

## Counts

A starved connection's trickle was counted only when its grants came, up to 18 s later, which broke `service_rollback` for 48 coflows in one audit. Overdue bytes are now granted by probes.
We first had the receiver work out what was overdue. Its estimate drifted whenever it was reset, and 8 coflows still fell short. With the sender asking, and for sockets that have ended too, none did, and the worst rollback was 0.56 s.
Bytes that move while an agent is absent are still not counted.

## Reconnecting

Short unclaimed connections got 12 to 13% of a full port, where long ones got 7 to 10%. The slice pays a flow up to two frames ahead, and a flow that ends keeps that.
Charging it to the tenant's other flows would leave their far ports short, so a standing coflow's flow is now paid ahead only by a sixteenth of what it has moved. Short connections get 8 to 9%, and long ones 7 to 8%.
We have not traced the rest. The advances for short messages may explain it.

## Speed

Two hosts on a quiet machine, ports of 25 Gbps, one run of 2 s each. Cells are Gbps, and the sending agent's cores.

| | 1 connection | 8 | 2,000 |
| --- | --- | --- | --- |
| before | 18.6; 0.74 | 25.0; 1.34 | 19.7; 1.32 |
| not scheduled | 27.6 | | |
| **a raw system call for each injection** | 19.4; 0.59 | 25.0; 1.12 | |
| **look at the socket after a grant** | 20.2; 0.76 | | |
| **three threads that inject** | | no change | 19.8; 1.67. With a server that uses `sendfile`, and two other changes: 8.7 to 17.6 |
| fewer wake-ups from the kernel | | 25.0; 1.30 | |
| ask beyond the peer's window | 19.9; 0.71 | | 9.1; 2.16 |

The bold rows were kept. The targets of 24 Gbps on 0.8 cores are still missed. With 8 connections, 43% of the agent's time is TCP's work on both hosts and the bridge between them, and about a quarter is Go's scheduler.
We take one connection to be bound by the round trip for credit, which starts only once a write is seen. Eight connections through tunnels carried 25.0 Gbps, on 5.0 and 3.9 cores.

## Spark

Real Spark 4.3.0 in place, three rounds in turn with stock, on a machine of 32 cores that ran nothing else. The two runs with `--only` ran side by side, on four workers each.

| | measured | target |
| --- | --- | --- |
| 300 Mbps: the queries' p95; the sort beside them; alone | 2.52 times better; +1.6%; −3.2% | 2.5; +8%; +3% |
| only the queries have the plugin | 3.1 times better; the other's sort +7% | within 10% |
| only the sort has it | +3.9%; the other's queries 1.5 times worse | within 10% |
| idle, 16 executors, encrypted: a tiny query, by round | +16.5%, +14.5%, +14.1% | 5% |
| the same: three joins; the sort | −2.5%, +10.6%; −24%, +10% | 5% |

Stock's sort alone took 28.2 to 32.8 s, so −3.2% is noise. Our time limit cut the last idle round short.

`TestFaultsMidShuffle` failed in one of six runs on two cores. Its application had been submitted before every worker had registered, so two executors shared a host, and the host whose agent was killed had none.
With all three on one host there is no shuffle to see, which would explain [the earlier failure](warm-connections.md). The harness now waits for its workers.
