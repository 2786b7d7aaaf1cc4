# io_uring hid a death (QC5)

2027-01-09

**Found by** an independent tester of [T322's fix](../in-place/a-killed-writers-coflow-completed.md).

**How it showed.** A server was killed with a read pending in io_uring. Its coflow completed in 28 of 40 runs in place, and 35 of 40 through tunnels.

**Cause.** The ring outlives its process, so a thread of the kernel closed the socket, and that was not exiting.

**Fix.** A close by such a thread counts as a death. So does that of a program which exits in good order and leaves a socket to its ring, since the two cannot be told apart.

**What is left.** If a dead program's child holds the socket and closes it, the stream was ended by a living program.

**Test.** `TestABlockFailsIfItsKilledServerHadLeftItsSocketToARing`.
