# A member answered its leader's former address (S46)

2027-01-06

**Found by.** A tester who followed earlier testers' leads.

**How it showed.** A member had missed another's change of address. While that one led, it never caught up.

**Cause.** It sent its answers to the address in its own old roster.

**Fix.** It also answers a leader at the address which that gives, if the two differ.

**Cost.** A leader that is listed under an alias gets each answer twice.

**Test.** `TestAMemberThatMissedAMoveFollowsTheMovedLeader` in `internal/consensus/replica`.
