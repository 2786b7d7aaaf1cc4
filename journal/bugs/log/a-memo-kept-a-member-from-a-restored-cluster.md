# A memo of another life kept a member out of a restored cluster (D97)

2027-01-06

**Found by.** A tester of the fix of D94, which had brought it in.

**How it showed.** A cluster had changed a member, and later formed anew. A backup of its first life was restored on `c0`, and `c2` was gone for good. `member add c1` timed out, because the emptied `c1` waited to hear from `c2`.

**Cause.** A member asks the voters of a memo of another life before it takes part. Only the restored member itself was exempt.

**Fix.** So is a member with an empty disk that hears from a running leader. That leader has a majority without it, and it has no entry to lose.

**Cost.** None.

**Test.** `TestAnEmptyMemberJoinsALeaderWhateverLifeItsMemoIsOf` in `internal/consensus`.
