# Closing a large pool outlasted its grace (K151)

2027-01-06

**Found by.** A tester of [K100's fix](a-write-fell-between-a-look-and-a-reset.md).

**How it showed.** An owner closed a pool of 3,000 or more connections that it had not parked. Their programs had read everything, but the coflow failed with "its pool has closed". Nothing was lost.

**Cause.** A connection that is closed has one second to finish. That second ran for all of them at once, and included the agents' own work. K100's fix added to that work, which brought the limit below the default `max_tunnels`.

**Fix.** If a client has read all that it was sent, its connection gets 5 ms more for each other one of its tenant that is closing on that host, up to 10 s more. The checks for lost bytes are the same.
The tester's cases of 4,000 and 6,000 connections now complete, in 3.5 s and 5.7 s on crowded cores.

**What was rejected.** A wait without a limit, since the entrance cannot tell a busy exit from a cut or from a server that does not read. Closing in turns, since each turn would take its whole second in a cut.

**Cost.** When thousands close at once, one whose server does not read, or whose link is cut, is reset after up to 11 s instead of 1 s. An agent that stands still for longer than the grace still fails the coflow, as before.

**Test.** `TestClosingALargePoolFailsNoCoflowWhoseBytesWereAllRead` in `internal/agent/tunnel`.

**Later.** That test failed once under the race detector, on crowded cores. With 16 spinning processes on its two cores from the moment of the close, both of its cases failed in the same way as K151: 5 ms was still a guess at the machine's speed.
A connection now gets its wait again while the number of those that are closing changes, for up to 30 s. In a cut that number stands still, so those are reset as soon as before.
