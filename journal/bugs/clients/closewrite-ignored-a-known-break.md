# `CloseWrite` ended a stream cleanly after another had broken

2027-01-09

**Found by.** An independent tester of the Go client's fixes.

**How it showed.** A job read a reset on one connection, and then called `CloseWrite` on another, as a relay does that defers the call. That server read a clean end, and the block failed.

**Cause.** `CloseWrite` looked only at its own connection.

**Fix.** It resets the connection and fails, if the job or the agent has seen any connection of the block break. `AcceptBroken` lifts that. We did not hold the end back instead, since a job that awaits its server would hang.

**Cost.** A job that retries must call `AcceptBroken` before the retry, and no longer after it.

**Test.** `TestGosCloseWriteEndsNothingAfterABreakThatTheJobHasNotAccepted`.
