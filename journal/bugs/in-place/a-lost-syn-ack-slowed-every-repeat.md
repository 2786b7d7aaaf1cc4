# A lost SYN-ACK slowed every repeat

2027-01-08

**Found by.** The outside audit of `70aa5d5f`, seed 953. While its path lost a tenth of all packets, a connection took 1.08 s to open, moved 9,288 bytes, and then none for 2.9 s. That broke `progress`. All figures are emulated.

**Wrong guesses.** Holding segments in netfilter was new, and so was giving a stale ask one frame. The reader was slow, and had half-closed. None of that mattered.

**Cause.** A server's repeated SYN-ACK echoes the timestamp of the *first* SYN. So the client takes a second for the round trip, and waits up to three after each of its early losses. BBR also starts at 40 kB/s.
The agent's ICMP errors undo only a back-off, and there is none. The connection has no slot yet, so [the cure for cuts](a-cut-was-taken-for-a-round-trip.md) does not reach it.

The audit has no capture. What showed it was opening 150 connections in each 2 s of 15% loss, under BBR, and reading `TCP_INFO` of any that stood still for 0.9 s after the path had healed.

| | connections | stood still | the longest |
| --- | --- | --- | --- |
| before, on busy cores | 1,050 | 7. Each had taken 1.01 to 1.04 s to open, was its client's, and had a time-out of 1.8 to 3.1 s. | 4.5 s |
| after | 9,000 | 0 | |

| Option | |
| --- | --- |
| let a later segment go, whose selective ACK shows the loss | A message's last bytes have none. |
| clear the echo | With no sample, TCP's first time-out is 3 s too. |
| **replace an echo that is over 0.9 s old by one of 50 ms** | That is the longest round trip for which windows grow. It applies to any connection to a host of the cluster, since none is claimed yet, and to pods' listed ports. |

If the server's timer fires before the client's, TCP times its only SYN and ignores the echo. That SYN-ACK is dropped, and the client's own repeat, which is due, fetches another.

**What is left.** A cut that falls on the handshake's *last* ACK gives the server a long round trip in the same way. So does a lost SYN-ACK without timestamps, or from a pod's unlisted port. It then takes a second loss, within the first dozens of round trips, to stall.

**Test.** `TestALostSynAckIsNotTakenForARoundTrip` in `agent/inplace`.
