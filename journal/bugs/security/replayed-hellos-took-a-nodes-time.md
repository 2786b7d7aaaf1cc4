# Replayed hellos took all of a node's time (X86)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A stranger sent the same first message of TLS on 3,000 connections at a time. A flow into an agent with one core fell to 3% of its rate, and stalled for 0.7 s. A leader on one core lost its term, through either the API's or the members' port.

**Cause.** Up to 1,024 handshakes were ready to run, at half a millisecond each, and all other work queued behind them.

**Fix.** A handshake takes a turn once its hello has come, and further connections wait in the kernel's backlog. For each thread, up to eight, an agent answers 1,000 hellos a second, and a coordinator 500 on each of those two ports. A peer that proves itself to an agent gives its turn back at once, so a crowd of honest dialers is not slowed. The same flow now keeps about 80% of its rate, and the leader its term.

**Cost.** During such a flood a new connection waits behind the backlog: up to 4 s at an agent with one thread, where it took under 2 s. That proved to be [a bug of its own](a-strangers-hellos-kept-members-apart.md).

**Tests.** `TestReplayedHellosTakeOnlyAPartOfANodesTime` in `test/hostile`.
