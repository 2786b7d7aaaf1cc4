# A test's search for a dial outlasted the dial

2027-01-09

**Found by.** CI, in which both cases of `TestWhatAServerWroteToAFailedDialLeavesItsCoflowUnverified` ran into their two minutes. `TestAnExitDialsAConnectionOnlyOnce` had failed before.

**Cause.** Both searched all of `/proc/net/tcp` with a regular expression, under the race detector. A pool's dial lasts 5 s, so one search could begin before it and the next after it. With 26,000 other sockets, both cases found the dial only once it was over, and the other test took 67 s instead of 10. We did not see CI's log, and did not get the time-out itself.

**Fix.** `awaitDials` asks `sock_diag` for only the sockets that are dialling. The tests' steps and limits are unchanged.
