# A cut was taken for a round trip (T330)

2027-01-08

**Found by.** The outside audit's seed 866, where a connection moved 4,944 bytes as a cut of 3.6 s healed, and then none for 5.7 s. [On separate machines](../../measurements/in-place-on-separate-machines.md), 5 of 87 flows resumed 2.7 s after a cut of 10 s.
All figures below are emulated.

**Wrong guesses.** Each had a test written for it, which passed without a change.

- A back-off that the agent does not undo. Cuts by a firewall either way, a black hole, a link that is down and a full queue all healed in time.
- BBR pacing by a sample that spans the cut. Its arithmetic even gave 5.656 s, where the audit had 5.657.
- A window that is shut while part of a segment is in flight.

**Cause.** Those cuts fell between flights of segments, or hit starved connections that had none. What found it was 48 busy connections, cut 11 times for 2 to 3.2 s, in some rounds their ACKs first, with `TCP_INFO` read every 5 ms afterwards.
If a segment arrives and its ACK is lost in the cut, the first ACK afterwards echoes that segment's timestamp, or acknowledges it selectively. TCP takes the whole cut for a round trip.
Its time-out is then about as long as the cut, for some ten round trips, and its probe for a lost tail waits a quarter of the cut and 0.2 s. That fits both reports, of which neither has a capture. Nothing in this depends on scheduling.

| Option | |
| --- | --- |
| ICMP errors, as for the back-off | They return the time-out only to its inflated base. |
| `TCP_RTO_MAX_MS` | It needs Linux 6.15, is at least 1 s, and makes TCP give up sooner. |
| forged selective ACKs that provoke a repeat | They would claim bytes that have not arrived. |
| **keep the sample from TCP** | After two time-outs in a row, the ingress program clears old echoes, and selective ACKs of what was sent until then. TCP may repeat one window that has arrived. |

| 528 cuts of a connection | rounds of 16 with a time-out over 2 s | the longest time-out | standstills of 0.7 s or more after the cut | the longest |
| --- | --- | --- | --- | --- |
| before | 30 of 33 | 3.5 s | 11 | all of the second that was watched |
| after | 0 of 33 | 0.22 s | 0 | under 0.4 s |

**Test.** `TestACutIsNotTakenForARoundTrip` in `agent/inplace`. Without the change TCP's estimate was 445 and 517 ms, on a path of 0.1 ms.
