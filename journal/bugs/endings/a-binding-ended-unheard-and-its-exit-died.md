# A binding ended unheard, and its exit died (T133)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A pooled connection was parked, or its server read the last byte, while the link between its agents was cut. Both programs had read everything. The exit's agent was killed before the link came back, and the coflow failed.

**Cause.** As in [A70](a-park-died-with-its-agent.md), each agent knew half of the proof. The exit's half died with it.

**Fix.** The exit's *account* now outlives it, in its ledger. When a binding breaks for its exit's sake after it has ended, and the client has read all that came, the entrance asks the exit's host whether it has the same account.
The question is an empty flow, which is confirmed or refused. Only a confirmation within 2 s ends the binding well. The leader has no part in it.

**Why that is safe.** An account has two numbers, and each end gives only what can never become false.

- The entrance says that no byte of the client's beyond X belongs to the binding, and that the client has read at least Y.
- The exit says that the server has read at least X, and that no byte of the server's beyond Y belongs to the binding.

If the numbers agree, nothing is unread or unsent. So an account needs no date and is never withdrawn, and one that is missing only fails the coflow, as before. The exit knows Y in three ways:

- It has heard of the park, and has fixed the binding's last byte. It then writes the account once the server has read its own.
- It resets the socket itself, as when the agent is stopped.
- It has heard nothing, and is killed. The server may write after any look that the agent takes. So the agent gives its survivor a copy of the socket once a binding has stood still for 200 ms. The survivor looks after the agent's death, and then resets the socket.

A server's write between the last look and the reset is not seen, as in A70. It would not have belonged to the binding had the park arrived at that look.

**What was rejected.** Dated looks, with no survivor: one that is later than the park would do. But only clocks could show that in a cut, and a paused machine's clocks stand still.

**What is left (T170).** The coflow still fails if the kill comes within some 0.6 s of the binding's last byte, if the survivor has died too, if both agents die, or if the exit's host reboots.
An agent keeps the latest 8,192 accounts, and only of connections that have lasted 200 ms or have broken. Those of [short tunnels](../clients/a-short-tunnel-left-no-account.md) came later.

**Cost.** Tunnels have a new header, `ask`, and the ledger a new kind of line. An exit may now run a survivor. A slow connection adds a goroutine and a line to the ledger. A real loss is reported a round trip later, or 2 s if the exit does not answer.

**Tests.** In `internal/agent/tunnel`: `TestAConnectionThatWasParkedInACutFailsNothingWhenItsExitsAgentDies` and `TestAnUploadThatWasReadInACutFailsNothingWhenItsExitsAgentDies`.
Their twins must fail the coflow: `TestAnExitsDeathInACutHidesNoLossOfAPooledConnection` and `TestAnExitsDeathFailsABindingThatHasNotEnded`. `TestAStoppedSurvivorDelaysNoServersReset` is for the copy.
