# A server that panics completes its coflow (QF1)

2027-01-09

**Found by.** An independent tester of [GB1's fix](crashed-python-server-completes.md).

**How it showed.** Three servers died in mid-answer, and their blocks completed: Python with a handler for SIGTERM, `socketserver` at SIGINT, and Go with a panic under `defer conn.Close()`.

**Cause.** The agent followed no process with that handler, and no half-close. We had wrongly assumed that Go leaves its sockets to the kernel.

**Fix.** It follows every process with one thread, also after a half-close. That mends both cases of Python.

**Go's first attempt failed.** We built an agent that follows every thread of every process, and it missed the panic 3 times of 3. By our reading, its runtime sleeps between the close and the exit, so only a fixed wait at every close would see that.

**Go's fix** is that wait. After a close by a program with threads, the agent gives it 20 ms to fail. Only the servers of plain tunnels and of blocks pay that. Pools and engines' claims do not, since their protocols mark their own ends.

| through a tunnel, on four busy cores | panics seen | median fetch of a byte, to its end |
| --- | --- | --- |
| no wait | 0 of 30 | 3.1 ms |
| **20 ms** | 30 of 30 | 25.0 ms |

**Still open** for a program that takes longer over its exit, as on crowded cores. An independent tester saw Go's panic 16 times of 16, and a Java server's exception in none of 16.

**Tests.** `TestAPythonServerThatDiesOfAnExceptionResetsItsTunnel` and `TestAGoServerThatPanicsResetsItsTunnel`. `TestAProgramThatLingersAfterItsCloseAndFailsResetsItsTunnel` is expected to fail.

**Later.** The wait is gone: [no end is held back, and none is guessed](../../decisions/no-end-is-held-or-guessed.md).
