# A server that panics completes its coflow (QF1)

2027-01-09

**Found by.** An independent tester of [GB1's fix](crashed-python-server-completes.md).

**How it showed.** Three servers died in mid-answer, and their blocks completed: Python with a handler for SIGTERM, `socketserver` at SIGINT, and Go with a panic under `defer conn.Close()`.

**Cause.** The agent followed no process with that handler, and no half-close. We had wrongly assumed that Go leaves its sockets to the kernel.

**Fix.** It follows every process with one thread, also after a half-close. That mends both cases of Python.

**Go's is open.** We built an agent that follows every thread of every process, and it missed the panic 3 times of 3. By our reading, its runtime sleeps between the close and the exit, so only a fixed wait at every close would see that.

**Test.** `TestAPythonServerThatDiesOfAnExceptionResetsItsTunnel`. `TestAProgramThatLingersAfterItsCloseAndFailsResetsItsTunnel` is expected to fail.
