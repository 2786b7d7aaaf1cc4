# `recv` ignored a signal behind a full pipe

2027-01-09

**Found by.** An independent tester of the clients.

**How it showed.** `recv` was still running 12 s after SIGTERM, and 5 s after its coflow's cancellation.

**Cause.** It noticed both only when it next read from the flow, and it was blocked in a write.

**Fix.** It waits for the flow's end beside the write. Both commands do the same while they open a named pipe.

**Cost.** None.

**Tests.** `TestRecvEndsThoughItsPipeIsFull` in `test/streams`.
