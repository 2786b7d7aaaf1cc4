# T322, U5: A killed writer's coflow completed

2027-01-09

**Found by.** Independent readers of pods under faults, up to five times a run.

**How it showed.** A server was killed in the middle of an answer. Its client saw a short, clean end, and the coflow completed. In place it also completed if a sender reset once all that it had written was read, or before its first byte.

**Cause.** A dying process's kernel closes its sockets in good order. The agents asked only whether every written byte had been read.

**Fix.** TCP cannot show the difference, but the kernel can: on the tracepoint of that close, the running task is exiting with a status other than 0. A plain tunnel is then reset, and its coflow fails. In place, such an end, or a reset before the program has ended its stream, leaves the coflow unverified, and fails a block. The server's host says so in a new field of its flow's header, which an older agent skips. We first meant to abort the claim, which would have hidden a later loss.

**What is left.** In place the peer still reads the FIN, as in plain TCP. An agent without `CAP_PERFMON` cannot see a tunnel's program die, and pools do not ask. A program that catches its failure and closes has ended its own stream.

**An attempt at that FIN.** We had the clamp [turn a dead writer's FIN into a reset](a-killed-writers-coflow-completed.patch). The peer read a reset 8 times of 8. But a FIN can ride on data: of 300,000 bytes it got 256,784 to 297,744 in four runs, and all of them without the change.
That would cut the whole answer of a server that then exits with an error, and of a sound one that leaves its socket to io_uring. We dropped it. A fix must strip the FIN, and send the reset once all data is acknowledged.

**Cost.** A job whose connections end in resets, or whose pod goes without closing them, needs `received` to complete. An agent with tunnels loads one more program, which took 50 ms in one run. The files in `deploy/` now always grant `CAP_PERFMON`, with which an agent can read the kernel's memory.

**Tests.** `TestAStreamThatItsProgramDidNotEndLeavesTheCoflowUnverified` and `TestABlockFailsIfItsServerIsKilled` in `internal/agent/inplace`, and `TestAKilledProgramsTunnelIsReset` in `internal/agent/tunnel`.
