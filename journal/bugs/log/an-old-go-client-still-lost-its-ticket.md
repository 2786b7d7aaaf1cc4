# AB4: An old Go client still lost its ticket

2027-01-09

**Found by.** An independent tester, who was checking the fix of M4.

**How it showed.** A program built with 0.3.0 showed M4 on new daemons.

**Cause.** It asks for a provisional ticket by default, and does not wait until that is stored.

**Fix.** A home gives one only to a Go client that states protocol 13. An older one asks the leader, and so starts nothing during an outage until it is rebuilt.

**Test.** `TestAClientThatWouldNotWaitForTheStoreGetsNoTicket` in `homes`.
