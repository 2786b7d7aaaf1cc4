# A failed dial came before the park (A71)

2027-01-05

**Found by.** The outside audit.

**How it showed.** The outside audit found a failed coflow whose programs had read everything. The link between their agents was down, and a dial failed between the client's last read and its `park`.

**Cause.** A failed dial [resets a pooled connection](a-failed-dial-reset-a-finished-connection.md) whose client has nothing left to read, since that client may be waiting. It did so at once, so an owner could not park in time.

**Fix.** The agent watches such a connection for 1 s. It spares it if the client reads or writes, if the owner parks it, or if the link comes back. It reads the pool's orders before it decides.

**What is left (T131).** A connection that stays idle and unparked for longer is still reset, and its coflow fails. Asking the exit afterwards whether the server had written more would be unsound.
A server that is slow to make the rest of its answer has not written it either. Its client is then reset in mid-answer, and the coflow would complete. Only the owner's `park` tells the two apart.
Never resetting would do, but owners could then try no other way past a dead agent for a minute.

**Cost.** A client that waits for a dead agent learns of that 1 s later.

**Tests.** In `internal/agent/tunnel`: `TestAFailedDialSparesAClientThatIsBusyUntilItParks` and `TestAnOwnerHasTimeToParkInACut`. `TestAFailedDialFailsNoCoflowWhosePooledBytesWereAllRead` shows what is left, and is expected to fail.
`TestAFailedDialFailsTheCoflowOfAClientThatWaitsForMore` is its twin: the agents see the same, and the coflow must fail.
