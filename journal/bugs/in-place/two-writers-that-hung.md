# Two writers that hung

2027-01-08

Both were found beside other work, and not by the outside audit, which has no unclaimed connections. All figures are emulated.

## An unclaimed write to a peer that had closed

**Cause.** Plain TCP answers such bytes with a reset. Here they first need credit, which a socket that is gone does not give. A standing grant had hidden that in every test with few connections.

**Fix.** A socket that is gone while its peer has bytes for it counts as lost. The other agent hears so, and resets its own.

**Test.** `TestAnUnclaimedWriteToAPeerThatHasClosedFails`. Without the change, 44 of 100 writers were still blocked after 20 s.

## A late offer replaced the key of a later claim

**How it showed.** `TestARepeatedClaimWaitsForBothAgents` once moved no byte for two minutes. With 24 copies on 4 cores it did so again. The receiver had given credit, and the sender ignored every signal, relayed or not.

**Cause.** A claim that ends unanswered frees its slot, so the next has another key. The other agent checks each offer's ticket in a goroutine of its own, and could take up the earlier claim last. It then signed its signals with the old key.

**Fix.** A claim that a later one has overtaken sets no key.

**Test.** `TestALateOfferOfAnEarlierClaimStallsNothing` cannot force the order, and passed 4 runs without the change. With each offer delayed by up to 300 ms, in a build made for that, it failed 6 runs of 6 without the change and none with it.
