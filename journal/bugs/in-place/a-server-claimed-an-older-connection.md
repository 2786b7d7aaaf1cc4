# A server claimed an older connection (RF1)

2027-01-09

**Found by** an independent tester of [T352's fix](older-connections-ran-free.md), which caused it.

**How it showed.** With `1-65535` listed, a connection stayed at 4 to 11 Mbps of 100 for good, or its program's claim got `wrong_user`.

**Cause.** A server's first agent took an accepted socket for a dialled one, since its listener had closed. Both hosts then claimed it.

**Fix.** The agent asks the socket, which keeps its listener's backlog. Only one from a closed listener with a backlog of 0 still passes for dialled.

**Test.** `TestOnlyItsClientsHostTakesUpAnOlderConnection`.
