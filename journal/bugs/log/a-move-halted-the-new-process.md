# A move halted the new process (S41)

2027-01-06

**Found by.** A tester who followed earlier testers' leads.

**How it showed.** A member was moved while its old process still ran. The new one halted, and blamed a `--trust-disk` that nobody had given.

**Cause.** The leader kept what the old process had acknowledged, and took the new one for a member that had lost it.

**Fix.** [S40's](../security/a-moved-member-voted-twice.md): a move is a removal and an addition.

**Cost.** None beyond that.

**Test.** `TestAMembersFormerProcessDoesNotSpeakForIt` in `internal/consensus/replica`.
