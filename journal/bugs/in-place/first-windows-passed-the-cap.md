# External connections' first windows passed the cap (YR4, ZK15)

2027-01-10

**Found by.** A tester who kept a record of the promises, and with the agent down a tester of the kernel path.

**How it showed.** One client put small objects into a store, each on a new connection, at 7 to 13 Mbps under a cap of 2. With the agent down, small downloads did the same.

**Cause.** Every new connection had two segments each way, whatever its owner owed, and the floor paid for neither.

**Fix.** A first window that nobody can pay for is shut, and its connection asks for a turn at once. It gets no trickle before TCP's first probe. With the agent down, the floor pays for both directions. The SYN offers one byte and not none, since a firewall may take that for an attack.

**Cost.** While its owner is in debt, a new connection waits for the agent. While the floor is spent, it waits 200 ms for a probe.

**Test.** `TestConnectionsThatFitTheirFirstWindowsKeepToTheCap` in `internal/agent/inplace/external`.
