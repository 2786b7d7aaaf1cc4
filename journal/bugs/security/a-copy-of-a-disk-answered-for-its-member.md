# A copy of a member's disk answered for that member (D95)

2027-01-06

**Found by.** A tester of the fix of [S40](a-moved-member-voted-twice.md).

**How it showed.** To move `c2`, its disk was copied and a second process started from the copy, while the first ran on. `c1` and the first `c2` acknowledged 20 registrations while `c0` was down.
Then that `c2` died and `c1` lost its disk. `c0` and the empty `c1` took the copy's answer for `c2`'s and elected a leader, and all 20 were lost.

**Cause.** A member that checks its disk also asks whoever calls it, since the cluster may have changed while it was away. The copy hears from no leader, so it keeps standing for election, and was asked.
Its disk agreed with the newest roster, so its answer counted.

**Fix.** A candidate's call teaches no new address for a member that is known already. That comes only from a configuration, a roster or a leader's call.

**Cost.** If a member has been moved with its disk, and the others restart before `member add` has been run, they wait for it at its old address.

**What was left.** If the others' configurations already gave the copy's address, they still asked it. That was [D102](a-configured-copy-answered-for-its-member.md).

**Test.** `TestACopyOfAMembersDiskDoesNotSpeakForIt` in `internal/consensus/replica`.
