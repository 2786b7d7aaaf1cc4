# A slow program behind recv was abandoned (C64)

2027-01-06

**Found by.** A tester of the core.

**How it showed.** A program read 10 KB a second from `recv`, and its coflow failed after an idle time-out of 4 s.

**Cause.** `recv` took up to 256 KB from the flow at once, and then waited in one write. A flow is seen to move only when it is read.

**Fix.** To a pipe or a socket, `recv` writes 4 KB at a time, which is the step in which a pipe makes room.

**Cost.** 2 GB through a pipe took 2.1 s, up from 1.6 s. [A later fix](../streams/a-copy-to-a-slow-writer-was-abandoned.md) covers `io.Copy` in Go.

**Test.** `TestASlowProgramBehindRecvKeepsItsCoflowAlive` in `test/streams`.
