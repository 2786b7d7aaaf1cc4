# Scheduling a program's own connection

2027-01-05

Status: current, but for how grants travel, the standing window and the floor, which are superseded by [granting in the kernel](in-band.md)

## The problem

Unmodified programs reached us only through tunnels. A tunnel copies every byte twice on each host, so it took 7 cores for 22 Gbps of a port of 25, and an agent's restart reset it.

## Options

These are earlier experiments with throwaway prototypes: emulated, one sender's port of 25 Gbps, IPv4, one direction.

| | Gbps with 1; 2,000 connections | worst 100 ms | until a throttled connection runs again | with the agent dead |
| --- | --- | --- | --- | --- |
| **lower the window in ACKs** | 25.0; 24.6 | 103% | 0.3 ms | floor |
| a pacing rate on the socket | 10.3; 25.0 | 112% | 446 ms | floor |
| HTB | 25.0; 24.7 | 117% | 40 ms | full rate |
| paced reads | 25.0; 25.0 | 214% | 0.8 ms | |
| proxies that splice | 24.1; 23.2 | 104% | 0.9 ms | reset |

A rate cannot be taken back from a socket that is sleeping off its last packet. A window is credit by bytes, which is what the gates already deal in.

**Patents.** Rewriting receive windows outside TCP is not new: AC/DC TCP does it for congestion control, and there are related patents, such as US 9,942,151. We have not had them assessed. Anyone who ships this should.

## What was decided here

**No new mechanism in the core.** Each direction is an ordinary flow, whose `Data` travels without payload and raises the window. The core sees only offsets, so it cannot tell.

**The standing window is paid afterwards.** An idle connection needs some window, or its next write would never show. Paying first would keep "sent never exceeds granted" to the letter, but would add 4 KB to the
count for each direction of each claim. A query with 2,000 connections would start 16 MB down the queues. Paying afterwards keeps counts exact to the byte, which a test checks.

**The repeated ACK comes in through the interface.** The prototype used a raw socket. Having a small program redirect the packet instead saves `CAP_NET_RAW`, and the packet passes the same clamp and firewall as a real one.
It repeats the last ACK that the interface saw, and not the socket's own state: an ACK can wait in the socket's backlog, and TCP ignores the window in an older one. A window shrinks only by way of zero, for a similar reason.

**No offset survives a restart.** The kernel keeps only the claim. A flow that cannot resume is replaced by a new one, from wherever the socket has got to. What the floor let out meanwhile is not billed: a minute of it
would stall a connection for 4 s.

**The living agent stands in for the dead one.** The kernel's floor has to count against the other host's port. A reserve in the gate would be a new mechanism, and a floor small enough for the 5% of tolerance would be nearly a freeze.
Instead the living agent opens a flow to itself, which passes both of its gates, and opens the connection's two windows only by what that is granted. With one host's agent killed and a third host saturating the
other's ports, those carried 0.99 of their capacity, 0.08 of it the floor (emulated, 3 hosts at 80 Mbps). It wastes the floor's worth of the port in the direction that is idle.

**The trickle has a rate.** The prototype left one unit of the window open, so that TCP does not back off. A program that writes less than a unit at a time could use that on every round trip. It is now held to 16 KB a second.

**The doctor gives little credit, and does not time anything.** On a real card, a connection that keeps to the port's capacity proves nothing, since the wire holds it there too.

## What failed

After both FINs the kernel no longer finds a socket by its addresses, although a program that had shut down its writing may still be reading. We wrote an iterator over sockets with BPF storage to see those.
The only kernel that we had refused to load it, even for root, so we took it out. Such a flow waits for the program's release, or for a minute.

Under random kills, two runs of four took a minute to complete their coflows. The kernel keeps only current claims, so an agent that restarted while one was closing never ended its flow, and the other host waited for its time-out.
That host now asks after a second, with an empty flow.

## Measured

`shufflefair bench link --duration 2s`, emulated: two hosts as network namespaces on a quiet machine of 32 cores, ports of 25 Gbps, CUBIC, every byte checked, three runs. The target was 24 Gbps on 0.8 cores.

| connections | Gbps | the sender's agent, cores | the receiver's | worst 100 ms on the link | Gbps and worst 100 ms under the gates' previous design |
| --- | --- | --- | --- | --- | --- |
| 1 | 18.2 to 18.9 | 0.7 | 0.2 | 0.86 | 18.8 to 19.9; 0.89 |
| 8 | 25.0 | 1.3 to 1.4 | 0.4 to 0.5 | 1.01 | 24.7; 1.01 |
| 2,000 | 11.9, 20.2, 20.5 | 1.6 to 2.1 | 0.6 to 0.9 | 1.11, 1.02, **1.14** | 20.7 to 21.2; 1.01 |
| 8, through tunnels | 16.1 to 17.2 | 4.6 | 2.9 | | 21.9 to 22.2 |

Only the speed with 8 connections meets its target. Half of the sender's time is TCP's own: the repeated ACK makes it send, and on virtual Ethernet also receive, on the agent's thread.
One connection is short of backlog. Its agent saw 1 to 1.3 MB beyond what it had granted, under half a millisecond of the port, and a higher limit on the send buffer changed little. Asking for bytes that are not yet written might cure that, but would count bytes that were never sent.

With 2,000 connections the link went over 105%. We take the cause to be the one thread that repeats ACKs, which falls behind and then lets many grants out at once. It now catches up at 102% of the port.
That came after the table, and was measured only on a crowded machine, three runs each: 1.48, 1.12 and 1.07 before, and 0.99, 1.00 and 1.26 after. So it is not shown to be a cure.

## Three things that looked right and were not

All figures are emulated, on two hosts at 80 Mbps.

- **A complete coflow counted 1,669,632 bytes of 1,600,000.** A coflow with tunnels ends with the larger of its senders' and its receivers' counts. A stand-in's flow was kept out of the second, but not the first.
  It is now in neither. The first guess, that a restarted receiver counts a flow again from its start, did not reproduce: the sender refuses to go back behind what was acknowledged.
- **A minute's silence ended a half-closed connection's flow.** That completed the coflow with its answer unread, and delayed every upload that closed without a release. No lookup finds such a socket, but
  `sock_diag` announces its destruction, which follows the program's close. The agent now waits for that, and has no timer. The price is one message for each TCP socket that closes on the host.
- **A long write was lent 64 KB on top of an unpaid message**, when its program was held up after the first part. No agent can tell that part from a short message, so a connection may now owe only one.
