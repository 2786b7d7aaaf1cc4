# Reads hung when the last follower was removed (C5)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** After going from two members to one under load, look-ups and `member remove` hung. Registrations still worked.

**Cause.** The library finishes a read only when another member answers. The round in flight never ended, and no other began.

**Fix.** A leader that has become the only voter asks again for the round in flight, at its next heartbeat. It costs nothing.

**Tests.** `TestAReadInFlightIsConfirmedWhenTheLastFollowerIsRemoved` in `internal/consensus`, and `TestLookUpsGoOnAfterTheLastFollowerIsRemoved` in `test/members`.
