# `send` missed the failure of a producer that was its parent (QC1)

2027-01-09

**Found by.** An independent tester.

**How it showed.** A Python job started `send`, wrote half its data to the pipe, and died of an exception. `recv` kept the half and the coflow completed, 10 times of 10.

**Cause.** `send` did not wait for its parent's exit, since a parent usually waits for it. Python closes its files some milliseconds before it exits.

**Fix.** `send` looks every 100 ms, until its parent has exited or is asleep, for at most 5 s. A failing parent that closes the pipe and then sleeps, as in `with Popen(...)`, still looks like one that has finished. That is left of U2.

**Cost.** 100 ms for each `send` that its parent feeds, and up to 5 s if that computes meanwhile.

**Test.** `TestSendEndsAFlowCleanlyOnlyIfItsParentHasNotFailed`.
