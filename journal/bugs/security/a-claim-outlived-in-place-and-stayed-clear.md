# A claimed connection stayed clear when its host traded `in_place` for encryption (EB4)

2027-01-09

**Found by.** An independent tester of [E2's fix](a-claim-passed-by-encrypt-payload.md).

**How it showed.** One edit set `encrypt_payload` and removed `[in_place]`. After the restart, a tap still read a connection that had been claimed before.

**Cause.** Only an agent that took over its claims reset them. One that turns `in_place` off lets them all go.

**Fix.** That agent names `encrypt_payload` when it refuses the other host's flow, and the other host resets the connection.
The case of both hosts at once was [mended later](a-blocks-connection-stayed-clear.md).

**Tests.** `TestAClaimEndsIfAHostTradesInPlaceForEncryption` in `internal/agent/inplace`.
