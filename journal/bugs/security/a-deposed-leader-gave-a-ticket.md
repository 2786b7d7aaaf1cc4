# A deposed leader gave a ticket for a revoked token (C8)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A leader was paused and replaced, and a token was revoked. The old leader woke, and gave that token a provisional ticket that worked.

**Cause.** A provisional answer needed no sign that the member still led.

**Fix.** It now needs a write or a check of leadership that began in the last 125 ms, which is half of the silence that precedes an election. Otherwise the leader checks first. A leader that is paused just as it hands over can still answer within those 125 ms.

**Cost.** On an idle cluster a provisional registration waits for one round trip between members, and for no disk.

**Tests.** `TestADeposedLeaderGivesNoTicketForARevokedToken` in `test/members`.
