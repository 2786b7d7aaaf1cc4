# Naps and short flows cost a tenant its share (G8)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** In the simulator a tenant was 11 s of its share short beside a heavy tenant whose reader napped for 100 ms between reads, and 3 s short when its own flows were given up after 280 ms.

**Cause.** The gates counted a reader as backlogged unless it rested for 150 ms. And a reservation took a review at each port, so a flow's last 100 to 200 ms went unpaid.
The deficit passed to the tenant's next flow only on a port that both flows had in common.

**Fix.** The promise does not say whether a reader that naps is reading, so the gates now keep it either way. A flow whose reader has lately been slow to answer is graded as suspect: it keeps its share, and dilutes no healthy flow's.
Readers are also asked just after each turn in the slice, since one could nap after every turn and be awake at every review.

A new flow of a tenant that is behind inherits up to 300 ms of its share at once, and its other port matches that on arrival. Those bytes are overdue from the start.
Bytes that were reserved and never moved are passed on too.

**Cost.** A flag in peers' messages, a message when a reader starts or stops napping, and two for each new flow that inherits. Beside nappers the slice can take up to twice its size, as it can beside a doubted host.

**Tests,** in `internal/lab/sim`. `TestTheShareBesideAReaderThatNaps`, `TestTheShareOfFlowsThatAreSoonGivenUp`, `TestTheShareBesideNapsOfAnyLength`, `TestTheShareOfFlowsOfAnyLifetime`.
