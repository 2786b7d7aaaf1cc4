# OE4: Connections to a host that had joined anew ran free

2027-01-09

**Found by** an independent tester.

**How it showed.** After `host remove` and `join`, an open unclaimed connection to that host ran at over 1,000 Mbps through a port of 40.

**Cause.** Connections to a removed host are released. The connection remembered its server by number, and the new host has another.

**Fix.** Such a connection follows the host that has its server's address, or else the removed one's name.

**Test.** `TestAnOpenConnectionIsScheduledAgainOnceItsServersHostHasJoinedAnew`.
