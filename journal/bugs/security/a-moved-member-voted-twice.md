# A member that had moved still voted from its old address (S40)

2027-01-06

**Found by.** A tester who followed earlier testers' leads.

**How it showed.** `member add c2 NEW-ADDRESS` was run while the old `c2` still ran, and `c1`'s disk was full. `c0` and the new `c2` acknowledged 20 registrations. Then `c0` crashed, the old `c2` and `c1` elected a leader, and all 20 were lost.

**Cause.** A voter is known by its name. One entry passed the vote to another process, and nothing took it from the old one, so two majorities had no process in common.
Refusing the move while the old address answers would not do, since that process may only be paused or cut off.
The check of a returning member's disk had the same flaw (C100, found by reading). It took an answer from either process for the member's, so a member that had lost its disk could go on without entries that it shared only with the new one.

**Fix.** A move is three ordinary changes: the member is removed, added as a learner, and given its vote. Only a leader that is itself the process at the new address, such as a lone member, still moves in one step. A leader refuses to move its name to another process.
The check of a disk ignores a process that is not at the address which the newest log gives its name, unless its own disk agrees with that log. Such a process also copies no log, and says why it waits. Addresses are compared as they were dialled, so a member may still be listed under an alias.

**Cost.** A move needs a healthy majority of the other members, as a removal does, and the cluster is one member smaller until it ends. If it is interrupted, repeat it.
An empty member at a new address no longer stands in for the old one before it is added, so it cannot help others that are waiting to hear from that member. No format changes.
The only member of a cluster has nobody to tell it that it has moved, so its old disk must not be started again.

**Test.** `TestAMoveMakesNoSecondMajority`, `TestAMembersFormerProcessDoesNotSpeakForIt` and `TestALeaderDoesNotGiveItsVoteToACopyOfItself` fail without the fix.
`TestAMemberMovesWithItsDisk` and `TestAMemberThatIsListedUnderAnAliasRecoversItsDisk` cover what must go on working.
