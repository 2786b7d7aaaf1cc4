# A Python server that crashes ends its answer cleanly (GB1)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it shows.** A Python server that dies mid-answer (uncaught exception, exit 1; or SIGINT) gives a short clean end, and the coflow is complete. That holds in place and through tunnels.

**Control,** which passes: SIGKILL.

**Cause.** The interpreter closes its sockets itself, and exits later. At the close, the kernel sees a living process. The same holds for any `with`, `defer` or destructor that runs on the way out.

**Still open.** Only the later exit tells this close from that of a sound server, which never exits. So an agent would have to wait at every close.

| option | result |
| --- | --- |
| Wait a fixed time. | No time is enough. From the close to the exit took 7 to 14 ms with an empty heap, and 268 to 371 ms with three million lists, in five runs each on a busy machine. Every fetch would pay the longest. |
| Wait until the closing thread sleeps or exits. | Not built. It needs a program on each context switch, or polling. A busy server's ends would all be late, and a failing one that sleeps would still pass. |
| Recognise an interpreter that is finalizing, by its signal handlers. | Not built. It is a guess about one language, and misses `with`. |

A server can protect its clients by setting `SO_LINGER` to 0 until its answer is whole, as the blocks do.

**Test.** `TestAPythonServerThatDiesOfAnExceptionResetsItsTunnel` is expected to fail.
