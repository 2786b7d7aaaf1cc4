# A configured copy of a member's disk answered for that member (D102)

2027-01-06

**Found by.** A tester of the fix of [D95](a-copy-of-a-disk-answered-for-its-member.md).

**How it showed.** To move `c2`, its disk was copied and a second process started from the copy, while the first ran on. The other members' configurations were given the new address before `member add`.
`c1` and the first `c2` acknowledged 20 registrations while `c0` was down. Then that `c2` died and `c1` lost its disk. `c0` and `c1` asked the copy, elected a leader, and all 20 were lost.

**Cause.** A member that checks its disk took an answer from any address, if the answerer's own disk agreed with the newest roster. That was meant for a member that had taken its disk along, and a copy looks the same.

**Fix.** An answer counts only if it was asked for at an address that the newest roster gives that member. A process elsewhere counts if it has a leader, since a leader calls only the roster's addresses, or if an operator has started it with `--trust-disk`.
That is the very word that is missing: that this disk is current. A member that waits for this reason says so, and what to do.

**Cost.** Between a move and its `member add`, the moved member counts as absent. If others crash in that time, they may wait until it is restarted with `--trust-disk`, or at its old address.
D95's entry feared that a cluster whose addresses have all changed could then not start. It could not before either, since votes are asked for at the roster's addresses. It needs `recover`.
An answer has a new field, `Trusted`, which earlier builds skip. The protocol stays the same.

**Test.** `TestAConfiguredCopyOfAMembersDiskDoesNotSpeakForIt` and `TestAConfiguredCopyDoesNotVouchForAnOldDisk` in `internal/consensus/replica` fail without the fix.
`TestAMovedDiskThatIsTrustedMakesUpForALostOne` and `TestAMemberMovesWithItsDiskOnNobodysWordWhileTheOthersRun` cover what must go on working.
`TestAMemberMovesWithItsDisk` demanded the bug: that restarted members go on with what may be a copy. It now expects their explanation, restarts the moved member with `--trust-disk`, and then checks all that it did before.
