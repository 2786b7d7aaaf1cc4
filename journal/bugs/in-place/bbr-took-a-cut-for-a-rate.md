# BBR took a cut for a rate

2027-01-08

**Found by.** The outside audit's seed 925, emulated on busy cores. After a cut of 3.4 s, one connection moved 2,048 bytes every 1.2 s, for the 20 s until its reader was killed. That broke `progress`.

**Wrong guess.** The agent looks at a quiet socket every 1.2 s, so a lost wake-up seemed certain. But the rhythm went on through restarts of both agents.

**Cause.** Each pause was in proportion to the bytes before it: 0.10 s after 176, 0.85 s after 1,448 and 1.69 s after 2,896. That is pacing at 1,707 bytes a second, which is four segments in the time of the cut, and just 20 of BBR's units.
So BBR had taken the cut for the path's rate. Why it never raised that rate again is not known. Its detector of policers would behave so.

**It was not reproduced.** 2,250 connections with slow readers were cut for 3.2 s, and so were 40 that had been limited by their programs, each after another number of ACKs. None crawled. So the cause rests on that arithmetic.

| Option | |
| --- | --- |
| hide the sample, as for [the round trip](a-cut-was-taken-for-a-round-trip.md) | TCP times a delivery by its own clock, and no field of the ACK changes that. |
| give every claimed connection CUBIC | It overrides the operator's choice for the socket's whole life. |
| act only once a connection crawls | The segment that has left by then has already booked its pause. |
| **start BBR afresh** | The agent does so after two time-outs in a row, and whenever it finds a rate below four segments a second. A BBR that is starting never lowers its pacing. |

Only a BPF iterator may set the option of an idle socket, and it visits all sockets of a namespace. So the agent runs it at most five times a second, and only after some connection has shown the need.

**Test.** `TestBBRForgetsItsRateInACut` in `agent/inplace` shows the restart, and that other connections are left alone. T310 may have the same cause.
