# DA3: A coflow completed before its upload's end had arrived

2027-01-09

**Found by.** An independent tester of connections in place.

**How it showed.** A pod closed, was told `complete` while its FIN was lost, and went. Its server never saw an end.

**Cause.** A sender whose ACK is overdue announces its flow's end, and the receiver confirmed that as soon as the bytes were read.

**Fix.** The sender says in a new header that a FIN is due. The receiver waits for it, unless its own socket has gone.

**Cost.** One more flow for an end that is overdue.

**Tests.** `TestAnAnnouncedEndWaitsForAFINThatTheNetworkDrops` in `internal/agent/inplace`.
