# A closed socket passed for one with no more bytes (T201)

2027-01-06

**Found by.** A tester of [K93's fix](a-client-wrote-on-after-its-server-had-closed.md).

**How it showed.** A pooled client wrote on after its server's close, in a cut in which the exit's agent was killed. The coflow completed without those bytes.

**Cause.** The two ends' accounts agreed, since neither had those bytes. The entrance's own look came after the socket had been closed, and so found none.

**Fix.** Accounts settle only a binding that is known to be whole, and a socket that cannot be read proves nothing.

**Cost.** Such a cut fails the coflow even if the client has written nothing more, unless its owner has parked it.

**Test.** `TestAccountsSettleNoBindingWhoseClientWroteOn` in `internal/agent/tunnel`.
