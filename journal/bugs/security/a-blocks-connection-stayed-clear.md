# A block's connection stayed clear when its host began to encrypt (QC2)

2027-01-09

**Found by** an independent tester of [EB4's fix](a-claim-outlived-in-place-and-stayed-clear.md).

**How it showed.** The block's own host traded `[in_place]` for `encrypt_payload`. A tap read the upload 15 s later.

**Cause.** Only a block's own agent reset its connections, and that one had let them go.

**Fix.** The server's agent does so too, when the refusal names encryption.

**Open.** If both hosts make that trade before either has heard from the other, a connection that began in clear goes on so. Neither agent has the programs with which to reset it.
To destroy the sockets that the old maps name would miss pods, and hit connections that nobody has claimed. That was not built.

**Tests.** `TestABlocksConnectionEndsIfItsOwnHostTradesInPlaceForEncryption`, and the marked `TestAClaimEndsIfBothHostsTradeInPlaceForEncryption`.
