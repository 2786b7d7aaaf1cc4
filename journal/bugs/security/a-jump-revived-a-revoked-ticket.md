# A jump of the clocks revived a revoked ticket (N87)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A token was revoked, the clocks jumped forward, and another token was revoked. The first one's standing ticket then worked again. The ticket of a token that had expired outlived it too, by the length of the jump.

**Cause.** [A47's fix](a-jump-of-the-leaders-clock-expired-every-ticket.md) held back the clock for all tickets. But tokens expire, and revocations are forgotten, by the leader's wall clock.

**Fix.** A lease has the leader's wall clock as it is, and apart from that the jump. Only coflows' tickets allow for the jump, and those belong to no token.

**Cost.** Leases have one more field after a jump.

**Test.** `TestAJumpOfTheClocksRevivesNoRevokedTicket` in `test/clocks`.
