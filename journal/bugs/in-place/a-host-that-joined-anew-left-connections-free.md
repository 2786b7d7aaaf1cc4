# OE4: Connections to a host that had joined anew ran free

2027-01-09

**Found by** an independent tester.

**How it showed.** After `host remove` and `join`, an open unclaimed connection to that host ran at over 1,000 Mbps through a port of 40.

**Cause.** Connections to a removed host are released. The connection remembered its server by number, and the new host has another.

**Fix.** Such a connection follows the host that has its server's address.

**GF4.** At first it also followed the removed host's name. Another independent tester showed that a namesake elsewhere then put connections to the old machine at the floor. That part is undone. So a connection to a pod or to another address of a host that joins anew still runs free: both moved 3 MB in 15 to 56 ms, where the port allows 300.
The host names itself only in a handshake, so a fix needs a new message. `TestAnOpenConnectionToAnotherAddressOfAHostThatHasJoinedAnewIsScheduled` is expected to fail.

**Test.** `TestAnOpenConnectionIsScheduledAgainOnceItsServersHostHasJoinedAnew`.
