# Waiting dials overfilled a backlog (K113)

2027-01-06

**Found by.** A tester of [K98's fix](an-exit-gave-up-on-a-busy-server.md).

**How it showed.** A job made 300 uploads in turn to a server with a backlog of 5, which took 50 ms for each. Plain TCP delivered them all. Through tunnels the job failed with `target_failed` and a reset, in 8 of 9 runs.

**Cause.** A tunnel does not hold its client back, so hundreds of dials waited at the exit, and the kernel repeated their SYNs together. The server's kernel answers every SYN while its backlog has one place, so more dials succeeded than it could hold. It dropped their last ACKs, and later reset them.

**Fix.** An exit gives up a socket whose SYN has had no answer for half a second, which is before the kernel would repeat it. It dials again after a random pause of up to a second, and goes on so for two minutes. The server is on the same host, so one handshake is nearly always over before the next begins. Dials share no lock or queue.

**Cost.** Each dial sets one more timer, and one that waits makes a new socket about once a second. A host whose round trip to itself takes over half a second can be no exit.
Part of K113 [stays open](../README.md#known-issues). If the agent stands still for half a second, the kernel repeats the SYNs as before. Two threads can still dial for the last place at once. And a client can get more than two minutes ahead of its server.

**Test.** `TestAnExitRepeatsAnUnansweredDialItself` in `internal/agent/tunnel`. The tester's case now delivers all 300 uploads, in under 30 s against plain TCP's 45 s.
