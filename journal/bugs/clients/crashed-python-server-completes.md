# A Python server that crashes ends its answer cleanly (GB1)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it shows.** A Python server that dies mid-answer (uncaught exception, exit 1; or SIGINT) gives a short clean end, and the coflow is complete. That holds in place and through tunnels.

**Control,** which passes: SIGKILL.

**Cause.** The interpreter closes its sockets itself, and exits later. At the close, the kernel sees a living process. The same holds for any `with`, `defer` or destructor that runs on the way out.

**Options.** Only the later exit tells this close from that of a sound server, which never exits. So an agent would have to wait at every close.

| option | result |
| --- | --- |
| Wait a fixed time. | No time is enough. From the close to the exit took 7 to 14 ms with an empty heap, and 268 to 371 ms with three million lists, in five runs each on a busy machine. Every fetch would pay the longest. |
| **Wait until the closing thread sleeps or exits.** | Chosen, by polling. A program on each context switch would cost every process on the machine. |
| Recognise an interpreter that is finalizing, by its signal handlers. | Not built. It is a guess about one language, and misses `with`. |

**Fix.** The kernel notes who closed each socket, and which processes have failed. The agent holds its verdict on an end for as long as that process keeps running, up to 2 s. If it exits with an error or by SIGINT in that time, the end counts as a death.
A sound server is soon asleep in `accept`, and pays about a millisecond. Only a main thread is followed, if it is alone or has no handler for SIGTERM. Servers in Go or Java [get a short fixed wait](a-panicking-server-completes.md).

**Cost.** A program of that kind which closes and then computes delays that stream's end by up to 2 s. One that fails within 2 s of closing a whole stream can fail its coflow.

**What is left.** A program that closes the socket itself and then lives on, or sleeps before it exits, has ended its own stream. So has one in a container whose processes the agent cannot see. Such a server can protect its clients by setting `SO_LINGER` to 0 until its answer is whole, as the blocks do.

**Tests.** `TestAPythonServerThatDiesOfAnExceptionResetsItsTunnel`, `TestOnlyItsOwnFailureTakesBackAProgramsClose` and `TestABlockFailsIfItsServerFailsAsItCloses`.

**Later.** The wait is gone: [no end is held back, and none is guessed](../../decisions/no-end-is-held-or-guessed.md).
