# A repeated dial reached its server twice (K113, K120)

2027-01-06

**Found by.** K113: a tester of [K98's fix](an-exit-gave-up-on-a-busy-server.md). K120: a tester of the attempt to mend K113.

**How it showed.** A job made 300 uploads in turn to a server with a backlog of 5, which took 50 ms for each. Plain TCP delivered them all. Through tunnels the job failed with `target_failed` and a reset, in 8 of 9 runs (K113).

**Cause.** A tunnel does not hold its client back, so hundreds of dials wait at the exit, and the kernel repeats their SYNs together. The server's kernel answers every SYN while its backlog has one place, so more dials succeed than it can hold. It drops their last ACKs, and later resets them.

**What was tried.** In `19fe565` an exit gave up a socket whose SYN had had no answer for half a second, and dialled again after a random pause. All 300 uploads then arrived.
But looking at the socket and closing it were two steps. If the agent stood still between them, the handshake could end, so the server got the connection twice. What it wrote to the first was never read, and the coflow completed (K120).
That showed in 6 of 10 runs with two stops of the agent in quick succession, and in none of 10 before the change.

**Fix.** That change is undone, which mends K120. K113 [stays open](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues), since a failure with a reason is better than a silent loss.
Another attempt would have to keep the handshake from ending, as with a socket filter, before it looks at the socket.
Dialling in turn, with no second dial, could not bring K120 back. It has been weighed and not built: each dial would wait for a busy agent to notice the one before, and for one that TCP has backed off, so that sound pools could miss their 5 s.

**Test.** `TestAPauseOfTheExitBreaksNoUploadThatWaitsForABacklog` in `internal/agent/tunnel` shows K113. `TestAnExitDialsAConnectionOnlyOnce` fails with that change, and takes the place of its test, which asked for the opposite.
