# A revocation denied its own token (C22)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** On overloaded cores, `TestADeposedLeaderGivesNoTicketForARevokedToken` failed once in twelve runs: revoking a token just after a leader was paused gave "no token has that id".

**Cause.** By reading: the client repeats a call whose answer is lost, as it is at a change of leader. If the first copy has taken effect, the second finds no such token.

**Fix.** A token on the list of revoked ones, where it stays until its tickets have expired, counts as revoked. The repeat of `host remove`, `tenant remove` or the withdrawal of an invitation was [mended later](a-repeated-call-took-effect-twice.md).

**Cost.** None.

**Test.** `TestATenantsLife` in `internal/coordinator` revokes its token twice.
