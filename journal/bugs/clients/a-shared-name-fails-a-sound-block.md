# Under a shared name, a sound block fails for another's doubt (ZE7, open)

2027-01-10

**Found by.** A tester of the clients.

**How it shows.** A block whose upload had been read raised `unverified`, because another block with its name had read an answer without confirming it.

**Cause.** By reading: a block without doubts of its own takes that ending for a success only if every caller has accepted broken connections, and it has not itself.

**Still open;** no fix was built. The ending does not say whose word is missing, so a looser rule could hide a loss.

**Test.** `TestABlockWhoseBytesWereReadSucceedsBesideOneThatAcceptsBrokenConnections` is expected to fail. It passes if the other caller gives its word. It covers Go, and Python has the same rule.
