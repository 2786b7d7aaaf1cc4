# U2: The death of its producer ended `send`'s flow cleanly

2027-01-09

**Found by.** A reader who listed what the journal already knew.

**How it showed.** In `producer | shufflefair send`, the producer was killed. `recv` kept the part, both exited 0, and the coflow completed.

**Cause.** A pipe ends alike whether its writer has finished or died.

**Fix.** `send` looks its pipe's writers up in `/proc` when it starts, and reads their exit status at the input's end. A signal or a status other than 0 aborts the flow. It cannot see a producer that is another user's, is further up the pipeline, or ended before `send` began. Before Linux 6.15 it also misses one that the shell has reaped. A `send` that ran the command itself would know in all cases, but would leave every existing pipeline as it was.

Our first version passed a producer that still lived. An independent tester found that `tar` closes its output before it exits, so 7 of 40 failures went unseen (QB6). `send` now waits up to 5 s for the exit.

**Cost.** A producer that closes its output and lives on delays the end by that long. One pass over `/proc`. A producer whose status means something else, as `grep`'s can, needs `|| true`.

**Tests.** `TestSendEndsAFlowCleanlyOnlyIfItsProducerHasNotFailed` in `test/streams`.
