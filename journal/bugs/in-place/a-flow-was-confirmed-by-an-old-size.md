# A flow was confirmed by an old size

2027-01-08

**Found by.** [The outside audit](../../measurements/auditing-the-new-endings.md), seed 850.

**How it showed.** A false `complete`. The reader had taken 123 KB of 233, and read the rest within 10 ms. A damaged frame had broken the link between the two agents 7 ms before. Had the reader died, the loss would have been silent.

**Cause.** A connection's bytes move while its agents have no link, so its flow can end meanwhile. The size then comes with the `Open` on the new link.
The core took that size, and said that the flow had finished. But the receiver kept a copy of the size, which every message renewed except an `Open`. It compared the program's reads with that copy.
This came with [signals](../../decisions/in-band.md), and was never released. In 0.2.0 no byte left before its own message.

**Fix.** The receiver asks the core for the size.

**Why nothing had found it.** The end must fall into the few milliseconds without a link, and the reader must be behind. The simulator has a model of the receiver, and does not run this code.

**Test.** `TestAnEndThatComesWithANewLinkIsNoAcknowledgement` in `agent/inplace`, which without the fix completes with no byte read.
