# A removed host took streams (GA13)

2027-01-09

**Found by.** An independent tester.

**How it showed.** `send` and `recv` within a removed host both exited 0. No leader heard of that, so the coflow failed as abandoned.

**Cause.** Tunnels asked whether the host still belongs, and streams did not.

**Fix.** Every flow that a client opens does.

**Test.** `TestARemovedHostOpensNoStream` in `agent`.
