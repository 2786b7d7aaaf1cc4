# A change of members was left half done (C32)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** `member add` went on waiting for a newcomer that had been removed, and could still have given it a vote. A `member remove` that was cancelled midway left the member's address in the agents' directory.

**Cause.** Both calls have several steps. Neither allowed for what could happen between them.

**Fix.** Only a member that is still listed gets a vote, and a removal runs to its end without its caller. If the leader changes between its steps and nobody repeats the call, agents go on dialling the removed member once a second, which harms nothing.

**Cost.** None.

**Tests.** `TestAMemberThatIsRemovedWhileItCatchesUpGetsNoVote` in `internal/consensus/replica`; `TestARemovalRunsToItsEndWithoutItsCaller` in `internal/coordinator`.
