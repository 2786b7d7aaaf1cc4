# A copy to a slow writer was abandoned (N123)

2027-01-06

**Found by.** A tester of [C64's fix](../clients/a-slow-program-behind-recv-was-abandoned.md).

**How it showed.** A Go task copied a flow to a writer that took 10 KB a second, and its coflow failed after an idle time-out of 4 s.

**Cause.** `WriteTo` gave that writer up to 256 KB at once, and a flow is seen to move only between two writes.

**Fix.** It begins with 4 KB, doubles that after each quick write, and halves it after a slow one.

**Cost.** Six more writes for each flow, which were not measured. A writer that has been fast and then all but stops can still be in one write of 256 KB for a whole time-out. A pipe is such a writer, so [T224's fix](a-copy-to-a-slow-pipe-was-abandoned.md) has replaced this one.

**Test.** `TestACopyGivesASlowWriterLittleAtATime` in `internal/net/stream`.
