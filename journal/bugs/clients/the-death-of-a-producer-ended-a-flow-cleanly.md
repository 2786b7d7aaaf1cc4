# U2: The death of its producer ended `send`'s flow cleanly

2027-01-09

**Found by.** A reader who listed what the journal already knew.

**How it showed.** In `producer | shufflefair send`, the producer was killed. `recv` kept the part, both exited 0, and the coflow completed.

**Cause.** A pipe ends alike whether its writer has finished or died.

**Fix.** `send` looks its pipe's writers up in `/proc` when it starts, and reads their exit status at the input's end. A signal or a status other than 0 aborts the flow. It cannot see a producer that is another user's, or ended before `send` began. Before Linux 6.15 it also misses one that the shell has reaped. A `send` that ran the command itself would know in all cases, but would leave every existing pipeline as it was.

Our first version passed a producer that still lived. An independent tester found that `tar` closes its output before it exits, so 7 of 40 failures went unseen (QB6). `send` now waits up to 5 s for the exit.

**Cost.** A producer that closes its output and lives on delays the end by that long. One pass over `/proc`. A producer whose status means something else, as `grep`'s can, needs `|| true`.

**Later.** `send` follows each producer's input to the commands before it, as in `tar | gzip | send`. SIGPIPE is no failure there. Another developer saw a sound `send` fail once in 239 jobs: it had taken a sibling for a producer, which held their parent's pipe between `fork` and `exec`. That cause is from reading. `send` now waits up to 250 ms for such a process to start its program.

**An attempt that failed.** We built a `send` that refuses a pipe whose producer has already gone. It refused the killed producer 20 times of 20, but as often `echo`, and `cat` or `tar` of 50 KB. The shell has reaped those too, and the pipe holds only their bytes, so nothing tells them apart.

**Tests.** `TestSendEndsAFlowCleanlyOnlyIfItsProducerHasNotFailed` and `TestSendAnswersForItsWholePipeline` in `test/streams`. `TestSendSeesAProducerThatDiedBeforeItBegan` is expected to fail.
