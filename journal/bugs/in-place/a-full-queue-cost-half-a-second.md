# A full queue cost half a second (T310)

2027-01-08

**Found by.** `TestNoConnectionStallsAcrossFailovers/bbr`, which once stood still for 1.33 s, and then not in 585 s. All figures are emulated.

**What made it frequent** was a link's queue of 1 ms instead of 5. The sender's `TCP_INFO` was read after each 0.6 s without a byte.

**Wrong guesses.** [BBR's pacing](bbr-took-a-cut-for-a-rate.md), and [a lost SYN-ACK](a-lost-syn-ack-slowed-every-repeat.md). The stalled connections that were looked at had opened at once, and all but one paced at megabytes a second.

**Cause.** The host's own queue refuses a segment after the programs have passed it. The lane takes it for sent, and TCP for unsent. With nothing in flight no ACK comes, so TCP waits 0.2 s, and after a second refusal 0.5 s.
A starved coflow has already waited 0.4 s for its probe, and probes leave together, just when the queue is fullest.
The agent did [prompt such a connection](../../measurements/two-tests-that-pass-only-when-crowded.md#the-stall), but only after 0.2 to 0.4 s, and a prompt gave TCP no ACK unless its window had grown.

**Fix.** From 50 ms after a segment that stays unacknowledged, the agent looks up to six times whether TCP has anything that it could not send, and if so repeats an ACK.

| runs of 80 s, about 600 fetches each | waits of over 0.6 s | of over 1 s | the longest, s |
| --- | --- | --- | --- |
| before | 50; 54 | 2; 2 | 1.15; 1.75 |
| an ACK at each look | 15; 16 | 0; 0 | 0.84; 0.87 |
| **only if TCP has something to send, and the ACK does not shut its window** | 7; 1 | 0; 0 | 0.67; 0.75 |

The first two rows ran side by side, and the third later. The original stall has no trace, so its cause is inferred.

**A second defect, found by reading.** Linux does not count time-outs behind a shut window, and then ignores the ICMP errors that undo a back-off. A lane shut its window if a short segment was in flight and the next had no grant.
In a cut, the time-out then grew to 1.6 s, until the floor opened the window. It now opens by one unit after the first time-out.

**Tests.** `TestASegmentThatItsHostsQueueRefusesIsSentAgain` and `TestAWindowOpensForASegmentThatHasTimedOut` in `agent/inplace`.
