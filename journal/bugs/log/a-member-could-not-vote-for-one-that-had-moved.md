# A member could not vote for one whose move it had missed (D100)

2027-01-06

**Found by.** A tester of the fix of [S46](a-member-answered-its-leaders-former-address.md).

**How it showed.** One member of five was cut off while another moved. Later two lost power. The other three were connected, but elected nobody, since the moved one had the only log that could win.

**Cause.** Votes went only to the address in the voter's old roster. They cannot simply go to whoever asks, since that may be a member's former process, or a copy of it.

**Fix.** A candidate whose latest roster lists it at its own address sends that roster's index. A voter whose roster is older also answers at that address.

**Cost.** Requests for votes have one more field, which is part of protocol 11. A moved member that is listed under an alias is not helped.

**Test.** `TestAMemberThatMissedAMoveVotesForTheMovedMember` in `internal/consensus/replica`.
