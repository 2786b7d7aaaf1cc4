# A copy to a slow pipe was abandoned (T224)

2027-01-06

**Found by.** A tester of [N123's fix](a-copy-to-a-slow-writer-was-abandoned.md).

**How it showed.** A Go task copied a flow to a pipe whose reader took 10 KB a second, and its coflow failed after an idle time-out of 4 s.

**Cause.** `WriteTo` gave larger pieces to a writer that had been quick, and an empty pipe is quick. A flow is seen to move only between two writes.

**Fix.** Every piece is 4 KB, which is the least room that a pipe's reader can make. A socket takes nothing more until a good part of its buffer is free. The task then really reads nothing, as in a loop of `Read`, and needs an idle time-out that is longer than that.

**Cost.** `io.Copy` from a flow makes more system calls, and so does `recv` into a file. In three runs each on a shared machine, a copy of bytes that had arrived fell from 2.6-2.9 to 0.9 GB/s into a file, from 2.3-3.2 to 1.6-2.1 GB/s into a pipe, and from 2.1-4.4 to 0.9-1.0 GB/s into a TCP socket. A task that needs more can call `Read` with a large buffer. Tunnels are not affected.

**Test.** `TestACopyGivesAFullPipeLittleAtATime` in `internal/net/stream`.
