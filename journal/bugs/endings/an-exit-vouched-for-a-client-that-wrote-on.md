# An exit vouched for a client that wrote on (T200)

2027-01-06

**Found by.** A tester of [K93's fix](a-client-wrote-on-after-its-server-had-closed.md).

**How it showed.** A pooled client wrote on after its binding had ended unasked, and its agent was killed before the server had read the earlier bytes. The coflow completed without the later ones.

**Cause.** The entrance looked for such bytes only after it had confirmed the reverse flow. By then the exit counted the binding as finished, and the leader takes its word for a dead entrance.

**Fix.** The entrance looks before it confirms.

**Cost.** None beyond K93's.

**Test.** `TestAnExitVouchesForNoBindingWhoseClientWroteOn` in `internal/agent/tunnel`.
