# Two more ways to a complete coflow with a loss (T71, T72)

2027-01-05

Both were first seen by reading.

## T71: a server answered after its client's close and the seal

**How it showed.** In place, a client wrote, closed and sealed. The coflow completed. Its server, which cannot tell that from a half-close, then wrote an answer with no error, and nobody got it.

**Cause.** The client's agent ended the claim at the seal, so that a server which never closes would not hold the coflow up. That was a guess towards success, and a tunnel does not make it.

**Fix.** The claim lasts until the server has closed or written too, unless the seal accepts broken connections. That also holds if the client has reset the connection and the reset was lost, which a new field of the header tells from a release.

**Cost.** A server that keeps a socket open after its client has closed keeps a strict coflow active, until `abandon_after`. A client that releases its claim first is not affected.

**Tests.** `TestAServerThatAnswersAfterItsClientsCloseAndTheSeal` and `TestALateWriteToAPeerThatHasGoneFailsTheCoflow` in `internal/agent/inplace`.

## T72: one caller's word excused another's loss

**How it showed.** Two hosts registered one name. The first caller sealed with `accept_broken`, and the coflow completed although an upload of the second was lost, who had said no such thing.

**Cause.** The word was the whole coflow's, and the first seal is the only one.

**Fix.** The registry notes which registered hosts the seal itself does not name. If one of those has a loss, the coflow waits. Its caller then seals with the same word, which takes its host off the list, or cancels.
If it does neither, the coflow is abandoned with that reason. Callers on one host still speak for each other, and a seal that names no hosts speaks for all.

**Cost.** A stored seal has one more list, and such a second seal is a write.

**Test.** `TestOneCallersWordExcusesNoLossOfAnotherWhoSharesItsName` in `internal/agent/tunnel`.
