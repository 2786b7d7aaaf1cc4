# A late retry waited for ever for a frozen agent (G30)

2027-01-05

**Found by.** The simulator's `torture`.

**How it showed.** Seed 800305 of `torture --scale 250`, once that drew agents which freeze for good. A coflow completed while a retry of its flow went on. The retry's sending agent froze, and its reader was never told.

**Cause.** A frozen agent keeps its links up, so its flows end only when the leader abandons their coflow. No leader abandons a coflow that is complete.

**Fix.** Both ends of a flow that has outlived its coflow ping a quiet peer. The flow fails with `ErrPeerLost` once that has owed an answer for a minute, counted while the host itself runs.

**Cost.** Such a flow costs up to four pings a second while it is idle.

**Test.** `TestALateRetryEndsOnlyIfItsOtherEndFreezes` in `internal/sched/host`.
