# Each new leader begins the wait for a pledge again (ZC8, open)

2027-01-10

**Found by.** A tester of the core.

**How it shows.** One of three members had been dead for 45 s, and the leader had changed 25 s before. A second one's crash then left no leader.

**Cause.** `pledgeIfOneIsAbsent` counts from the start of the leader's term.

**Still open;** no fix was built. Followers do not call each other, so a new leader would have to be told how long the third has been absent.

**Test.** `TestAChangeOfLeaderPutsNoPledgeOff` is expected to fail. It passes without the change of leader.
