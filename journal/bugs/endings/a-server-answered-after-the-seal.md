# A server answered after its client's close and the seal (T71)

2027-01-05

**Found by.** Someone who read the code; the record does not say who.

This was first seen by reading.

**How it showed.** In place, a client wrote, closed and sealed. The coflow completed. Its server, which cannot tell that from a half-close, then wrote an answer with no error, and nobody got it.

**Cause.** The client's agent ended the claim at the seal, so that a server which never closes would not hold the coflow up. That was a guess towards success, and a tunnel does not make it.

**Fix.** The claim lasts until the server has closed or written too, unless the seal accepts broken connections. That also holds if the client has reset the connection and the reset was lost, which a new field of the header tells from a release.

**Cost.** A server that keeps a socket open after its client has closed keeps a strict coflow active, until `abandon_after`. A client that releases its claim first is not affected.

**Tests.** `TestAServerThatAnswersAfterItsClientsCloseAndTheSeal` and `TestALateWriteToAPeerThatHasGoneFailsTheCoflow` in `internal/agent/inplace`.
