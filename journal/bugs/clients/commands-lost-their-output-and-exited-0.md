# Commands lost their output and exited 0 (K14)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** `token create > file` on a full disk left no token, and exited 0. `forward --ticket-file` exited 0 when its coflow was cancelled.

**Cause.** The output for people dropped its write errors, and `forward` took every end of its port for a good one.

**Fix.** A command whose result cannot be written exits 1, and says that it has done its work. `forward` exits 1 when its coflow is cancelled or fails under it.

**Cost.** None.

**Tests.** `TestACommandWhoseOutputIsLostFails` and `TestAForwardWhoseCoflowIsCancelledFails` in `test/e2e`.
