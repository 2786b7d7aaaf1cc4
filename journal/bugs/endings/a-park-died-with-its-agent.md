# A park died with its agent (A70)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** The outside audit.

**How it showed.** A pooled connection was parked while the link between its agents was cut. Both programs had read everything. The entrance's agent was killed before the link came back, and the coflow failed.

**Cause.** Each agent knew half of the proof. The entrance knew where the binding had ended, and how much the client had read. The exit knew how much the server had read and written. Only the link could bring the halves together.

**Fix.** The leader now does. Each end gives an *account* of the binding: a digest of its flow's ID, and of how many bytes went each way.

- The entrance gives one when a binding that has ended is still open after 200 ms, and its client has read all that came. It counts what the client wrote for the binding, and what it has read. That goes to the ledger, and a successor reports it.
- The exit gives one when the connection breaks. It counts what the server has read, and all that it has written until its socket is reset.

If the two agree, each program has read all that the other wrote, and the binding counts as one that the exit has finished. Otherwise the tally stays open, and the coflow fails as before.
The leader waits for the exit's account while the coflow has flows open, and for 3 s after. A flow's failure is no longer proof of a loss at a pooled connection's exit, nor at any entrance. The tallies show any that there was, since [T134](an-exit-did-not-show-that-a-connection-had-begun.md).
That also spares a connection which the entrance had finished, and whose last acknowledgement the cut held back.

**What is left.** The kill must come some 0.4 s after the park and the last read. The death of the exit's agent is [T133](a-binding-ended-unheard-and-its-exit-died.md).
An account that the exit gave ahead of time would not do: it knows of no park, and the server may write between that account and the kill.

**Cost.** A tally has a new field, which an older leader ignores. Each binding has one more goroutine, and a slow one adds a line to the ledger. A coflow that has really lost a connection with its entrance's agent may fail later:
3 s after that host has a new agent, and with an account once its other flows have ended.

**Tests.** In `internal/agent/tunnel`: `TestAConnectionThatWasParkedInACutFailsNothingWhenItsAgentDies`, `TestAConnectionThatWasFinishedInACutFailsNothingWhenItsAgentDies`, `TestACoflowThatIsSealedInTheCutWaitsForTheExitsAccount`,
`TestAParkedUploadWaitsForItsServerAfterTheEntrancesAgentDies` and `TestAParkInACutHidesNoLoss`. In `internal/sched/plan`: `TestTwoAccountsOfABindingMustAgree`.
