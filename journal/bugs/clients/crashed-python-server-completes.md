# A Python server that crashes ends its answer cleanly (GB1)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it shows.** A Python server that dies mid-answer (uncaught exception, exit 1; or SIGINT) gives a short clean end, and the coflow is complete. That holds in place and through tunnels.

**Control,** which passes: SIGKILL.

**Cause,** by reading. The interpreter closes its sockets before it exits, and dying.h asks for PF_EXITING. The program catches and closes nothing. If it cannot be mended, narrow the documents.

**Still open.** No fix has been tried, and it has no test yet.
