# A block's connection stayed clear when its host began to encrypt (QC2)

2027-01-09

**Found by** an independent tester of [EB4's fix](a-claim-outlived-in-place-and-stayed-clear.md).

**How it showed.** The block's own host traded `[in_place]` for `encrypt_payload`. A tap read the upload 15 s later.

**Cause.** Only a block's own agent reset its connections, and that one had let them go.

**Fix.** The server's agent does so too, when the refusal names encryption.

**Both hosts** could make that trade before either had heard from the other, and then nobody reset anything. So before it removes the programs, such an agent now destroys each socket whose claim the kernel has a note of. A link among the pins tells it where the pods were.
It logs an error for those that it cannot reach, as when it has lost its capabilities, or another build laid the maps out.

**Tests.** `TestABlocksConnectionEndsIfItsOwnHostTradesInPlaceForEncryption`, `TestAClaimEndsIfBothHostsTradeInPlaceForEncryption` and `TestAPodsClaimEndsIfBothHostsTradeInPlaceForEncryption`.
