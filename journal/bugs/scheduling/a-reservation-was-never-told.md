# A reservation was never told (G50)

2027-01-05

**Found by.** The simulator's `torture`.

**How it showed.** Seed 803024 of `torture --scale 250` left a tenant 2.7 s of its share short. One of its flows stood still for 7 s between two healthy hosts, with bytes reserved on both ports.

**Cause.** A gate asked for the other end to be told of a reservation only in the review that made it. A receiver leaves that news to the credit which is about to follow.
But the sender may withdraw its ask just then, and no credit follows. The sender then waited for the match, and the receiver for an ask. It needs no fault, only a sender's port that is full of better flows.

**Fix.** A gate remembers what it last put into a message, and asks at every review until that is all that it has reserved.

**Cost.** None seen. The simulator's headline figures are unchanged.

**Tests.** `TestAReservationIsToldUntilAMessageHasCarriedIt` in `internal/sched/gate`, and that seed in `TestHarshRunsWithExtras`.
